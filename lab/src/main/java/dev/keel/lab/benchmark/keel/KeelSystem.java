package dev.keel.lab.benchmark.keel;

import dev.keel.client.ClientOptions;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.Workload;
import dev.keel.protocol.cluster.Address;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keel, with nothing set that a user would not get by default but each topic's first ranges. */
public final class KeelSystem implements SystemUnderTest {
  private static final int SEEDS = 3;

  private final Path home;
  private final @Nullable LabTls tls;
  private final Function<Site, List<String>> flags;

  /**
   * @param home the directory that holds {@code bin/keel}
   * @param tls null for plaintext
   * @param flags further flags for each broker, of which a measurement has none
   */
  public KeelSystem(Path home, @Nullable LabTls tls, String... flags) {
    this(home, tls, site -> List.of(flags));
  }

  /** The same, with flags that differ from one broker to the next. */
  public KeelSystem(Path home, @Nullable LabTls tls, Function<Site, List<String>> flags) {
    this.tls = tls;
    this.home = home;
    this.flags = flags;
  }

  /** The id of the broker at a site. */
  public static String idOf(int index) {
    return "broker-" + index;
  }

  @Override
  public int serverCount(int brokers) {
    return brokers;
  }

  @Override
  public Server server(Site site, List<Site> all, int brokers) {
    String seeds = all.stream().limit(SEEDS).map(this::address).collect(Collectors.joining(","));
    List<String> tlsFlags = tls == null ? List.of() : tls.flagsFor(site);
    return new Server() {
      @Override
      public void prepare() {}

      @Override
      public List<String> command() {
        Stream<String> usual =
            Stream.of(
                home.resolve("bin/keel").toString(),
                "broker",
                "--insecure",
                "--id",
                idOf(site.index()),
                "--data",
                site.directory().resolve("data").toString(),
                "--run-dir",
                site.runDirectory().toString(),
                "--listen",
                new Address(site.listenOn(), site.firstPort()).toString(),
                "--advertise",
                address(site),
                "--seeds",
                seeds);
        return Stream.of(usual, tlsFlags.stream(), flags.apply(site).stream())
            .flatMap(more -> more)
            .toList();
      }
    };
  }

  @Override
  public String address(Site site) {
    return new Address(site.host(), site.firstPort()).toString();
  }

  @Override
  public SystemOperator operate(List<String> addresses) {
    return operate(addresses, ClientOptions.DEFAULT);
  }

  public SystemOperator operate(List<String> addresses, ClientOptions options) {
    return new KeelOperator(addresses, options, tls == null ? null : tls.trust());
  }

  @Override
  public SystemClients connect(List<String> addresses, int threads) {
    return new KeelClients(
        addresses.stream().map(Address::parse).toList(), threads, tls == null ? null : tls.trust());
  }

  /** A client reaches at most every broker, and a lone feed or member only a few. */
  @Override
  public long connections(Population population) {
    Workload workload = population.workload();
    long clients =
        Math.ceilDiv((long) workload.feeds(), workload.perClient())
            + Math.ceilDiv(population.members().size(), workload.perClient());
    return clients * (1 + Math.min(workload.brokers(), 4L * workload.perClient()));
  }

  @Override
  public Map<String, String> settings() {
    Map<String, String> settings = new LinkedHashMap<>();
    settings.put(
        "brokers and clients",
        "all defaults; every record is flushed on a majority before it is acknowledged");
    settings.put(
        "first ranges",
        "one for each "
            + KeelOperator.EVENTS_A_RANGE
            + " events/s of warm-up, at most "
            + KeelOperator.RANGES_A_BROKER
            + " a broker");
    settings.put(
        "extra requests",
        "look-ups of the cluster, a leader, a segment or an assignment; refusals; streams that failed; calls cut off");
    if (tls != null) {
      settings.put("TLS", "1.3 on every connection, and mutual between brokers");
    }
    return settings;
  }
}
