package dev.keel.cli.admin;

import static dev.keel.cli.admin.RootRecoveryReport.commas;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.TextTable;
import dev.keel.client.internal.admin.GiveUpPlan;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.VnodeId;
import java.util.List;

/** What {@code keel cluster give-up} has done, or would do. */
record GiveUpReport(
    boolean givenUp,
    List<String> brokers,
    List<String> awaited,
    int raftGroups,
    List<String> raftGroupsWithoutMajority) {
  static GiveUpReport of(GiveUpPlan plan, boolean givenUp) {
    return new GiveUpReport(
        givenUp,
        names(plan.brokers()),
        names(plan.awaited()),
        plan.groups().size(),
        plan.groupsWithoutMajority().stream()
            .map(group -> group.equals(VnodeId.ROOT) ? "root" : Integer.toString(group.value()))
            .toList());
  }

  /** Fails afterwards, if it is only a plan. */
  void print(ResultPrinter output) {
    TextTable facts =
        new TextTable()
            .row("Brokers", commas(brokers))
            .row("Of those, waited for", commas(awaited))
            .row("Raft groups with a replica there", raftGroups)
            .row("Of those, left with no majority", commas(raftGroupsWithoutMajority));
    output.print(
        this,
        facts
            + "\nEach acknowledged write is on two disks. It is lost if both are given up, or if one is and\n"
            + "the other has lost it, as by a restore. Nothing is lost if the other disks only lost power."
            + (givenUp ? "\nThe disks are given up, for good. Check keel cluster status." : ""));
    if (!givenUp) {
      throw new CommandException(
          "Nothing has been changed: start these brokers if you can, or add --accept-loss if they are off for good.");
    }
  }

  private static List<String> names(List<Broker> brokers) {
    return brokers.stream().map(broker -> broker.id().value()).toList();
  }
}
