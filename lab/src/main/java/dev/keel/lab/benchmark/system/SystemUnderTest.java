package dev.keel.lab.benchmark.system;

import dev.keel.lab.benchmark.workload.Population;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A system under test, in the one configuration that serves every workload. */
public interface SystemUnderTest {
  /**
   * A server's place on the machine. It may use the four ports from {@code firstPort}.
   *
   * @param listenOn the interface that covers every address that it has, {@code host} among them
   */
  record Site(int index, String host, String listenOn, int firstPort, Path directory) {
    /**
     * The files that its machine has only in memory. The fleet deletes them as a power cut would.
     */
    public Path runDirectory() {
      return RunDirectories.of(directory);
    }
  }

  /** How to run one server process, with its data under its site's directory. */
  interface Server {
    /** Makes an empty directory ready. It runs before the first start, and again after a wipe. */
    void prepare() throws IOException;

    /** The command, whose process must be the server itself, so that signals reach it. */
    List<String> command();
  }

  /** How many server processes a cluster of so many brokers has. The brokers come first. */
  int serverCount(int brokers);

  /** The server at {@code site}, which is one of {@code all}. */
  Server server(Site site, List<Site> all, int brokers);

  /** The address that clients are given for the broker at a site. */
  String address(Site site);

  /** An operator's hold on running brokers, whose addresses are in the order of their sites. */
  SystemOperator operate(List<String> addresses);

  /** One generator process's access to the system, with about {@code threads} cores to use. */
  SystemClients connect(List<String> addresses, int threads);

  /**
   * About how many sockets a population's clients will open in all, to decide how many processes it
   * takes.
   */
  long connections(Population population);

  /**
   * The settings that differ from the system's defaults, and anything it does not do, for the
   * report.
   */
  Map<String, String> settings();
}
