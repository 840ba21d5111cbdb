package dev.keel.example;

import dev.keel.client.RecordId;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The vessels' invoices in PostgreSQL. The tables are in {@code schema.sql}. */
final class InvoiceStore implements AutoCloseable {
  /**
   * The invoice grows only if the record's id is new. One statement is one transaction, and a
   * worker that freezes cannot hold a lock, as it could between two statements.
   */
  private static final String CHARGE =
      """
      WITH first_time AS (
        INSERT INTO billed_records (id) VALUES (?) ON CONFLICT DO NOTHING RETURNING id)
      INSERT INTO invoices (vessel, cents) SELECT ?, ? FROM first_time
      ON CONFLICT (vessel) DO UPDATE SET cents = invoices.cents + excluded.cents
      """;

  private final String jdbcUrl;

  /** At most one for each handler that has run at once. */
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();

  InvoiceStore(String jdbcUrl) {
    this.jdbcUrl = jdbcUrl;
  }

  /**
   * Adds to a vessel's invoice, unless this record has been billed already. Says whether it did.
   */
  boolean charge(RecordId id, String vessel, long cents) throws SQLException {
    Connection reused = idle.poll();
    Connection connection = reused != null ? reused : DriverManager.getConnection(jdbcUrl);
    boolean billed;
    try (PreparedStatement charge = connection.prepareStatement(CHARGE)) {
      charge.setString(1, id.toString());
      charge.setString(2, vessel);
      charge.setLong(3, cents);
      billed = charge.executeUpdate() == 1;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    idle.add(connection);
    return billed;
  }

  Map<String, Long> centsByVessel() throws SQLException {
    try (Connection connection = DriverManager.getConnection(jdbcUrl);
        PreparedStatement query =
            connection.prepareStatement("SELECT vessel, cents FROM invoices");
        ResultSet rows = query.executeQuery()) {
      Map<String, Long> cents = new HashMap<>();
      while (rows.next()) {
        cents.put(rows.getString("vessel"), rows.getLong("cents"));
      }
      return cents;
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : idle) {
      connection.close();
    }
  }
}
