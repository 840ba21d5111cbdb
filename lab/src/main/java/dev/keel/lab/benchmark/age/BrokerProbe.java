package dev.keel.lab.benchmark.age;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.protocol.cluster.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * The process of the broker that is measured. At the first line of its input it prints its live
 * heap and begins to time its loops' turns. At the second it prints the longest and ends.
 */
public final class BrokerProbe {

  private BrokerProbe() {}

  /** Takes the broker's index, all brokers' addresses, and its directory. */
  public static void main(String[] arguments) throws IOException {
    var turns = new TurnMeter();
    var unused =
        EmbeddedBroker.start(
            Integer.parseInt(arguments[0]),
            Address.parseAll(arguments[1]),
            Path.of(arguments[2]),
            turns);
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    var unusedLine = input.readLine();
    System.gc();
    System.out.println(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    turns.begin();
    unusedLine = input.readLine();
    System.out.println(new ObjectMapper().writeValueAsString(turns.longest()));
    Runtime.getRuntime().halt(0);
  }
}
