package dev.keel.cli.admin;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ProgressPrinter;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.VnodeRecoveryPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of {@code keel cluster recover} that is for vnodes. */
final class VnodeRecoveryCommand {
  private static final String LOSSES =
      """
      Topics are rebuilt from the copies of their records on the brokers that serve.
      Groups go back to the cursors that the last replica has, and their members must join again.
      A group that it lacks begins again at the start that it joins with.
      Recent changes of settings, topics with no records, and producers' names may be lost, and a recent deletion undone.
      So retention is paused, and deletes nothing until you have checked it: see `keel topic resume-retention`.
      Where records may be missing, readers and groups are told POSSIBLE_GAP, and must skip to go on: `keel group skip` does it for a group.""";

  private final VnodeRecoveries recoveries;
  private final ResultPrinter output;

  VnodeRecoveryCommand(VnodeRecoveries recoveries, ResultPrinter output) {
    this.recoveries = recoveries;
    this.output = output;
  }

  void run(List<VnodeId> vnodes, boolean acceptLoss) {
    if (vnodes.isEmpty()) {
      throw new CommandException(
          "There is nothing to recover: that needs two replicas of a vnode to be lost, not just down.");
    }
    List<VnodeRecoveryPlan> plans =
        vnodes.stream().map(vnode -> recoveries.plan(vnode).join()).toList();
    if (!acceptLoss) {
      output.print(json(plans, false), explain(plans));
      throw new CommandException(
          "Nothing was changed: add --accept-loss if the lost brokers are off for good.");
    }
    var progress = new ProgressPrinter();
    Set<VnodeId> recovered = new HashSet<>();
    for (VnodeRecoveryPlan plan : plans) {
      progress.show("Recovering " + namesOf(plan) + ".");
      recoveries.carryOut(plan).join().forEach(status -> recovered.add(status.leader().vnode()));
    }
    output.print(
        json(plans, true),
        explain(plans) + "\nRecovered " + ResultPrinter.count(recovered.size(), "vnode") + ".");
  }

  private static String explain(List<VnodeRecoveryPlan> plans) {
    List<String> lines = new ArrayList<>();
    for (VnodeRecoveryPlan plan : plans) {
      lines.add(
          plan.survivor() == null
              ? "No replica of " + namesOf(plan) + " is left, so all its groups' cursors are lost."
              : "The last replica of "
                  + namesOf(plan)
                  + " is on broker "
                  + plan.survivor()
                  + ", and may be behind.");
    }
    lines.add(LOSSES);
    if (!lostBrokers(plans).isEmpty()) {
      lines.add(
          "Records that only these lost brokers have are left out: "
              + String.join(", ", lostBrokers(plans))
              + ".");
    }
    return String.join("\n", lines);
  }

  private static String namesOf(VnodeRecoveryPlan plan) {
    return plan.vnodes().stream().map(VnodeId::toString).collect(Collectors.joining(" and "));
  }

  private static Map<String, Object> json(List<VnodeRecoveryPlan> plans, boolean recovered) {
    Map<Integer, List<String>> survivors = new TreeMap<>();
    for (VnodeRecoveryPlan plan : plans) {
      List<String> survivor = Stream.ofNullable(plan.survivor()).map(BrokerId::value).toList();
      plan.vnodes().forEach(vnode -> survivors.put(vnode.value(), survivor));
    }
    return new TreeMap<>(
        Map.of("survivors", survivors, "lostBrokers", lostBrokers(plans), "recovered", recovered));
  }

  private static List<String> lostBrokers(List<VnodeRecoveryPlan> plans) {
    return plans.getFirst().lostBrokers().stream().map(BrokerId::value).toList();
  }
}
