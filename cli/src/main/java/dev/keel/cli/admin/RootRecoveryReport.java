package dev.keel.cli.admin;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.cli.terminal.TextTable;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.RootRecoveryPlan;
import java.util.List;

/** What {@code keel cluster recover root} has done, or would do. */
record RootRecoveryReport(
    boolean recovered,
    List<String> replicas,
    List<String> silent,
    List<String> replaced,
    boolean newClusterId) {
  static RootRecoveryReport of(RootRecoveryPlan plan, boolean recovered) {
    return new RootRecoveryReport(
        recovered,
        names(plan.replicas()),
        names(plan.silent()),
        names(plan.replaced()),
        plan.newClusterId());
  }

  /** Fails afterwards, if it is only a plan. */
  void print(ResultPrinter output) {
    TextTable facts =
        new TextTable()
            .row("New replicas of the root", commas(replicas))
            .row("Brokers that did not answer", commas(silent))
            .row("Disks given up for empty ones", commas(replaced))
            .row(
                "The cluster's id",
                newClusterId ? "changes, as half of the disks are missing" : "stays");
    output.print(
        this,
        facts
            + "\nWhat only those brokers and disks knew is lost: the root's last drains, removals, splits,\n"
            + "upgrade, new tokens and revocations."
            + (recovered
                ? "\nThe root is recovered. Check keel token list, and then keel cluster status."
                : ""));
    if (!recovered) {
      throw new CommandException(
          "Nothing has been changed: start every broker that you can, and add --accept-loss if the rest are off for good.");
    }
  }

  private static List<String> names(List<BrokerId> brokers) {
    return brokers.stream().map(BrokerId::value).toList();
  }

  static String commas(List<String> names) {
    return names.isEmpty() ? "none" : String.join(", ", names);
  }
}
