package dev.keel.cli.broker;

import dev.keel.cli.terminal.ArgumentConverters;
import dev.keel.runtime.real.tls.BrokerTls;
import dev.keel.runtime.real.tls.TlsFiles;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that turn on TLS for all of a broker's listeners, and for its dials. */
final class TlsFlags {
  private static final int RELOAD_SECONDS = 2;

  // Keeps traffic private, and strangers from posing as brokers. Off, since it needs certificates;
  // it also costs a sixth of the events for each core, and doubles the slice's p99
  // (journal/tls.md). Turn it on for any broker that listens beyond loopback.
  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "Its certificate, from keel certs. Every listener then uses TLS.")
  @Nullable Path certificate;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "That certificate's private key.")
  @Nullable Path key;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "The CA that signs the brokers' certificates.")
  @Nullable Path ca;

  /** Null without TLS. Otherwise a thread reloads the files whenever they change. */
  @Nullable BrokerTls loadAndWatch(String advertisedHost) {
    if (certificate == null || key == null || ca == null) {
      // KEEL_TLS_CA may be set for the client commands, so a CA alone is no mistake.
      ArgumentConverters.require(
          certificate == null && key == null, "Give --tls-cert, --tls-key and --tls-ca together.");
      return null;
    }
    var tls = new BrokerTls(new TlsFiles(ca, certificate, key), advertisedHost);
    var unused =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("keel-tls-reload").daemon().factory())
            .scheduleWithFixedDelay(
                tls::reloadIfChanged, RELOAD_SECONDS, RELOAD_SECONDS, TimeUnit.SECONDS);
    return tls;
  }
}
