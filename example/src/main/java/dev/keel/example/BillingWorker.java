package dev.keel.example;

import dev.keel.client.KeelClient;
import java.sql.SQLException;
import java.util.List;

/** One process of the billing service. Any number may run, and be killed or frozen at any time. */
public final class BillingWorker {
  private BillingWorker() {}

  /** Takes Keel's brokers and a JDBC URL. */
  public static void main(String[] arguments) throws SQLException {
    try (InvoiceStore invoices = new InvoiceStore(arguments[1]);
        KeelClient keel = KeelClient.connect(arguments[0])) {
      keel.subscribe(
              "billing",
              List.of("port-calls"),
              call -> {
                long cents = Long.parseLong(call.value().toUtf8());
                if (!invoices.charge(call.id(), call.key().toUtf8(), cents)) {
                  System.out.println(
                      "Call " + call.id() + " came again, and was not billed again.");
                }
              })
          .await();
    }
  }
}
