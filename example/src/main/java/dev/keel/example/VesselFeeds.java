package dev.keel.example;

import dev.keel.client.KeelClient;
import dev.keel.client.Producer;
import dev.keel.client.Receipt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Publishes the port calls of forty vessels until Enter is pressed. It then waits for the billing
 * service, and compares each invoice with its own count of what that vessel owes.
 */
public final class VesselFeeds {
  private static final int VESSELS = 40;
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(40);

  private VesselFeeds() {}

  /** Takes Keel's brokers and a JDBC URL. Exits with 1 if any invoice is wrong. */
  public static void main(String[] arguments) throws InterruptedException, SQLException {
    Map<String, Long> owed;
    Map<String, Long> invoiced;
    try (KeelClient keel = KeelClient.connect(arguments[0]);
        InvoiceStore invoices = new InvoiceStore(arguments[1])) {
      System.out.println("The feeds are running. Press Enter to stop them and check the invoices.");
      owed = publishUntilEnter(keel.producer());
      while (!isAllBilled(keel)) {
        Thread.sleep(200);
      }
      invoiced = invoices.centsByVessel();
    }
    System.out.println("Owed:     " + dollars(owed));
    System.out.println("Invoiced: " + dollars(invoiced));
    System.out.println(
        owed.equals(invoiced) ? "Every invoice matches to the cent." : "The invoices are WRONG.");
    System.exit(owed.equals(invoiced) ? 0 : 1);
  }

  private static Map<String, Long> publishUntilEnter(Producer producer)
      throws InterruptedException {
    Thread enter = Thread.ofPlatform().daemon().start(VesselFeeds::awaitEnter);
    Map<String, Long> owed = new HashMap<>();
    do {
      List<CompletableFuture<Receipt>> round = new ArrayList<>();
      for (int i = 0; i < VESSELS; i++) {
        long cents = ThreadLocalRandom.current().nextLong(1, 100_000);
        round.add(producer.send("port-calls", "vessel-" + i, Long.toString(cents)));
        owed.merge("vessel-" + i, cents, Long::sum);
      }
      round.forEach(CompletableFuture::join);
    } while (!enter.join(BETWEEN_ROUNDS));
    return owed;
  }

  private static void awaitEnter() {
    try {
      int unused = System.in.read();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isAllBilled(KeelClient keel) {
    return keel.admin()
        .describeGroup("billing")
        .handle(
            (group, failure) -> failure == null && group.lagRecords() == 0 && !group.lagEstimated())
        .join();
  }

  private static String dollars(Map<String, Long> centsByVessel) {
    return "$"
        + BigDecimal.valueOf(centsByVessel.values().stream().mapToLong(Long::longValue).sum(), 2);
  }
}
