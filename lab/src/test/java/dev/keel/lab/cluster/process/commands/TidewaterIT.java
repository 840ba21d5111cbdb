package dev.keel.lab.cluster.process.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.cli.dev.ClusterFile;
import dev.keel.cli.terminal.Deadline;
import dev.keel.client.GroupInfo;
import dev.keel.client.KeelClient;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The Tidewater example, started by its one command, while workers and brokers fail. */
class TidewaterIT {
  private static final String RUNNING_IN = "Tidewater is running in ";

  private static final String WAITING_WORKERS =
      "(SELECT DISTINCT application_name FROM pg_stat_activity WHERE wait_event = 'relation') w";

  @AutoClose private final Sandbox sandbox = new Sandbox();
  private final TestProcess tidewater =
      sandbox.start(
          Map.of(),
          List.of(
              Sandbox.KEEL.resolveSibling("tidewater").toString(), "" + sandbox.ports().port(0)));

  @Test
  void everyInvoiceMatchesToTheCent() throws IOException {
    String banner = tidewater.awaitOutput("The feeds are running").printed();
    Path run =
        Path.of(
            banner
                .lines()
                .filter(line -> line.startsWith(RUNNING_IN))
                .findFirst()
                .orElseThrow()
                .substring(RUNNING_IN.length()));
    List<ClusterFile.Entry> brokers =
        new ObjectMapper()
            .readValue(run.resolve("keel/cluster.json").toFile(), ClusterFile.class)
            .brokers();

    try (KeelClient keel = KeelClient.connect(brokers.getFirst().address())) {
      await(keel, group -> group.members() == 3);
      awaitMoreBilling();

      TestProcess.signal(brokers.get(1).pid(), "STOP");
      awaitMoreBilling();
      TestProcess.signal(brokers.get(1).pid(), "CONT");
      awaitMoreBilling();

      // Once two workers wait for this lock, a fault strikes one of them. Its statements take
      // effect when the lock goes, and it never commits their records.
      TestProcess lock = psql().type("BEGIN; LOCK invoices;\n".getBytes(UTF_8));
      assertThat(Deadline.after(TestProcess.PATIENCE).await(() -> count(WAITING_WORKERS) >= 2))
          .isTrue();
      long frozen = workerPid(run, 0);
      TestProcess.signal(frozen, "STOP");
      TestProcess.signal(workerPid(run, 1), "KILL");
      lock.finish();
      // The killed worker's successor joins at once. Both old sessions must then time out.
      await(keel, group -> group.members() == 2);
      TestProcess.signal(frozen, "CONT");
      await(keel, group -> group.members() == 3);

      TestProcess.signal(brokers.get(2).pid(), "KILL");
      awaitMoreBilling();
    }

    List<String> printed = tidewater.finish().lines();
    assertThat(printed)
        .contains("Every invoice matches to the cent.")
        .anyMatch(line -> line.endsWith("was not billed again."));
    assertThat(run).doesNotExist();
  }

  private static long workerPid(Path run, int worker) throws IOException {
    return Long.parseLong(Files.readString(run.resolve("worker-" + worker + ".pid")).strip());
  }

  private void awaitMoreBilling() {
    long goal = count("billed_records") + 500;
    assertThat(Deadline.after(TestProcess.PATIENCE).await(() -> count("billed_records") >= goal))
        .as(tidewater::printed)
        .isTrue();
  }

  private long count(String rows) {
    byte[] query = ("SELECT count(*) FROM " + rows + ";").getBytes(UTF_8);
    return Long.parseLong(psql().type(query).finish().lines().getFirst());
  }

  private TestProcess psql() {
    String database = "postgresql://" + sandbox.ports().address(10) + "/postgres?user=tidewater";
    return sandbox.start(Map.of(), List.of("psql", "-XAt", database));
  }

  private void await(KeelClient keel, Predicate<GroupInfo> state) {
    BooleanSupplier reached =
        () ->
            keel.admin()
                .describeGroup("billing")
                .handle((group, failure) -> failure == null && state.test(group))
                .join();
    assertThat(Deadline.after(TestProcess.PATIENCE).await(reached)).as(tidewater::printed).isTrue();
  }
}
