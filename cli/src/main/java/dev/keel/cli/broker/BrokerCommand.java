package dev.keel.cli.broker;

import dev.keel.broker.BrokerNode;
import dev.keel.broker.BrokerSettings;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.cli.logging.LogConfigurator;
import dev.keel.cli.metrics.MetricsEndpoint;
import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.cli.terminal.KeelVersion;
import dev.keel.cli.terminal.SignalHandler;
import dev.keel.cli.terminal.TokenFile;
import dev.keel.client.ClientOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.gateway.Gateway;
import dev.keel.gateway.grpc.GrpcGateway;
import dev.keel.gateway.grpc.GrpcWarmUp;
import dev.keel.kafka.KafkaListener;
import dev.keel.kafka.KafkaListenerSettings;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.cluster.Zone;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.real.tls.BrokerTls;
import dev.keel.runtime.rpc.HostBroker;
import dev.keel.storage.StorageSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keel broker}. */
@Command(
    name = "broker",
    description = {
      "Run one broker, until interrupted. It then hands its work to the others, and exits.",
      "A flag that is left out comes from the environment, as in KEEL_DATA, or else from the --config file."
    },
    footer =
        "  keel broker --data /var/lib/keel --listen alpha:7400 --seeds alpha:7400,beta:7400 --insecure",
    defaultValueProvider = FlagDefaults.class)
public final class BrokerCommand implements Runnable {
  /** A broker logs a line with these words once all of its ports are open. */
  public static final String LISTENING = "is listening at";

  private static final int JOIN_PATIENCE_SECONDS = 10;
  private static final int LAST_WORDS_SECONDS = 5;
  private static final Logger LOG = LoggerFactory.getLogger(BrokerCommand.class);

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "The broker's own directory, which is made if need be.")
  Path data;

  @Option(
      names = "--listen",
      paramLabel = "ADDR",
      required = true,
      description = "HOST:PORT for clients and other brokers. 0.0.0.0 is every interface.")
  Address listen;

  @Option(
      names = "--seeds",
      paramLabel = "ADDRS",
      required = true,
      split = ArgumentConverters.LIST_SEPARATOR,
      hideParamSyntax = true,
      description = "Any brokers of the cluster, as HOST:PORT[,...]. This one may be among them.")
  List<Address> seeds;

  @Option(
      names = "--id",
      paramLabel = "NAME",
      description = "Its name for life. Default: the advertised address.")
  @Nullable String id;

  // Lets a cluster outlive the loss of a zone. Off, since only the operator knows which brokers
  // fail together. Give it if there are three zones or more. Its cost in latency was not measured
  // (journal/zones-load-and-drains.md).
  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Its zone or rack. Replicas lie in different zones. Default: none.")
  @Nullable String zone;

  @Option(
      names = "--advertise",
      paramLabel = "ADDR",
      description = "Where others reach it. Default: --listen, or the interface facing the seeds.")
  @Nullable Address advertise;

  @Option(
      names = "--http",
      paramLabel = "ADDR",
      description = "HOST:PORT for HTTP. Default: the port after that of --listen.")
  @Nullable Address http;

  // Serves the Python and Node.js clients, which produced 39,000 to 44,000 and 128,000 to 143,000
  // records a second (journal/benchmarks-up-to-9e5c7478.md). Off, since it opens a port that Java
  // and HTTP clients
  // do not need. Turn it on for those two, or any gRPC stub (journal/grpc-api.md).
  @Option(names = "--grpc", paramLabel = "ADDR", description = "HOST:PORT for gRPC. Default: none.")
  @Nullable Address grpc;

  @Mixin RunDirectoryFlag runDirectory = new RunDirectoryFlag();

  @Mixin KafkaFlags kafka = new KafkaFlags();

  @Mixin TlsFlags tlsFlags = new TlsFlags();

  @Mixin ExposureCheck exposure = new ExposureCheck();

  // Limits each client to its own topics and groups. Off, since the operator must make the secret
  // and hand out tokens. Turn it on for any broker that listens beyond loopback. Its cost in
  // throughput was not measured (journal/access-tokens.md).
  @Option(
      names = "--bootstrap-token-file",
      paramLabel = "FILE",
      description =
          "Require access tokens. Every broker needs the same file, from 'keel token bootstrap'.")
  @Nullable Path bootstrapTokenFile;

  @Option(
      names = "--scrub-rate",
      paramLabel = "MIB",
      description = "How many MiB of its files it checks for damage each second. Default: 8.")
  int scrubMibPerSecond = (int) (StorageSettings.DEFAULT.scrubBytesPerSecond() >> 20);

  @Option(
      names = "--lost-after",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long a broker may be down before its data is rebuilt. Default: 30s.")
  Duration lostAfter;

  @Option(
      names = "--log-format",
      paramLabel = "FORMAT",
      defaultValue = "text",
      description = "The log's format: text or json. Default: text.")
  LogConfigurator.Format logFormat;

  @Option(
      names = "--log-level",
      paramLabel = "LEVEL",
      defaultValue = "info",
      description = "The least that it logs: error, warn, info or debug. Default: info.")
  Level logLevel;

  @Option(
      names = FlagDefaults.CONFIG,
      paramLabel = "FILE",
      description = "Flags, as lines like listen=alpha:7400.")
  @Nullable Path config;

  @Override
  public void run() {
    LogConfigurator.apply(logFormat, logLevel);
    BrokerAddresses at = BrokerAddresses.of(listen, advertise, http, seeds);
    BrokerId name = new BrokerId(id != null ? id : at.advertised().toString());
    ArgumentConverters.require(
        name.value().matches("\\p{Graph}{1,300}"), "Give --id a name in ASCII, with no spaces.");

    ArgumentConverters.require(
        zone == null || zone.matches("\\p{Graph}{1,100}"),
        "Give --zone a name in ASCII, with no spaces.");
    ArgumentConverters.require(scrubMibPerSecond > 0, "Give --scrub-rate a number above 0.");
    // A new directory takes its broker's id for good, and that id may be made of the address.
    PortCheck.requireFree(at.listen(), "choose another with --listen");
    PortCheck.requireFree(at.http(), "choose another with --http");
    if (grpc != null) {
      PortCheck.requireFree(grpc, "choose another with --grpc");
    }
    Optional<KafkaListenerSettings> kafkaSettings = kafka.settings(at);
    BrokerTls tls = tlsFlags.loadAndWatch(at.advertised().host());

    Authenticator authenticator = authenticator();
    exposure.check(
        Stream.of(at.listen(), at.http(), grpc, kafka.listen).filter(Objects::nonNull).toList(),
        tls != null,
        bootstrapTokenFile != null);
    CompletableFuture<Done> stop = SignalHandler.watch();
    var metrics = new MetricsEndpoint();
    var broker =
        new LocalBroker(
            data,
            runDirectory.prepare(),
            new BrokerSettings(
                name,
                zone == null ? null : new Zone(zone),
                at.listen(),
                at.advertised(),
                at.advertisedHttp(),
                seeds,
                lostAfter,
                StorageSettings.DEFAULT.withScrubBytesPerSecond((long) scrubMibPerSecond << 20),
                MetadataSettings.DEFAULT.withHeapBytes(Runtime.getRuntime().maxMemory()),
                VersionRange.FEATURE_LEVELS,
                kafkaSettings.map(KafkaListenerSettings::endpoint).orElse(null)),
            tls,
            authenticator,
            metrics,
            stop);
    // Clients come when another broker has failed, and then have no time to wait for classes.
    kafkaSettings.ifPresent(settings -> KafkaListener.warmUp());
    if (grpc != null) {
      GrpcWarmUp.run();
    }
    broker.start();

    // The certificate need not name the loopback address.
    Address self = tls == null ? at.local() : at.advertised();
    ClientOptions options =
        authenticator
            .gatewaySecret()
            .map(secret -> ClientOptions.DEFAULT.withAccessToken(secret.reveal()))
            .orElse(ClientOptions.DEFAULT);
    InternalClient client = InternalClient.connect(self.toString(), options, tls);
    client.runIn(new HostBroker(at.advertised(), () -> broker.node().view()));
    Optional<KafkaListener> kafkaListener =
        kafkaSettings.map(
            settings ->
                KafkaListener.start(
                    settings,
                    tls == null ? null : tls.forGateway(),
                    client,
                    authenticator,
                    () -> broker.node().view(),
                    () -> broker.node().seemsCutOff(),
                    metrics::countKafkaRefusal));
    Gateway.start(
        at.http(),
        tls,
        client,
        authenticator,
        () -> broker.node().inMinority(),
        () -> broker.node().whyNotReady(),
        metrics.gatewayFailures("http"),
        metrics.route(data, done -> broker.node().sampleMetrics(done)));
    if (grpc != null) {
      GrpcGateway.start(
          grpc,
          tls,
          client,
          authenticator,
          () -> broker.node().seemsCutOff(),
          () -> broker.node().whyNotReady().isEmpty() && !broker.node().seemsCutOff(),
          metrics.gatewayFailures("grpc"));
    }
    LOG.info(
        "Broker {} {} {}, with HTTP at {}. It runs Keel {}.",
        name,
        LISTENING,
        at.advertised(),
        at.advertisedHttp(),
        KeelVersion.current());
    CompletableFuture.delayedExecutor(JOIN_PATIENCE_SECONDS, TimeUnit.SECONDS)
        .execute(() -> explainIfNoCluster(broker.node()));

    try {
      stop.join();
    } catch (CompletionException mustStop) {
      // The loops still run, and printing the reason blocks if standard error is not read.
      CompletableFuture.delayedExecutor(LAST_WORDS_SECONDS, TimeUnit.SECONDS, Runnable::run)
          .execute(() -> Runtime.getRuntime().halt(ExitCode.SOFTWARE));
      throw mustStop;
    }
    LOG.info("Asked to stop: handing this broker's work to the others.");

    CompletableFuture<Done> handedOver = new CompletableFuture<>();
    broker.node().handOver(() -> handedOver.complete(Done.DONE));
    // No file is closed. All that was acknowledged is flushed, so every start is a recovery.
    handedOver.join();
    kafkaListener.ifPresent(KafkaListener::stop);
  }

  private Authenticator authenticator() {
    List<AccessSecret> secrets =
        bootstrapTokenFile == null ? List.of() : TokenFile.read(bootstrapTokenFile);
    ArgumentConverters.require(
        secrets.stream().allMatch(secret -> secret.id() == AccessSecret.BOOTSTRAP_ID),
        "Give --bootstrap-token-file a file from 'keel token bootstrap'.");
    return new Authenticator(secrets);
  }

  /** Such a broker has no events to log, and its silence would look like health. */
  private static void explainIfNoCluster(BrokerNode node) {
    node.whyNotReady()
        .filter(reason -> reason.code() == ErrorCode.NOT_INITIALIZED)
        .ifPresent(reason -> LOG.warn("{}", reason.message()));
  }
}
