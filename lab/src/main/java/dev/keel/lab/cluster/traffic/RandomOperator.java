package dev.keel.lab.cluster.traffic;

import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.Bytes;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.cluster.traffic.SavedCursors.Bookmark;

/** Splits and merges, and notes where groups have committed. */
final class RandomOperator {
  private static final String NAME = "operator";
  private static final int MOST_RANGES = 6;

  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final RandomChoices random;
  private final ClusterAdmin admin;

  RandomOperator(TrafficContext context, ClientProcess clientProcess) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.random = clientProcess.random;
    this.admin = clientProcess.keel.clusterAdmin();
  }

  void run() {
    if (context.calm) {
      return;
    }
    if (random.oneIn(3)) {
      queryCommitted(random.any(context.groupContexts));
    } else {
      reshape();
    }
    clientProcess.loop.schedule(random.gap(context.mix.adminGap()), this::run);
  }

  void reshape() {
    String topic = random.any(context.inUse);
    Bytes key = context.mix.recordContents().anyKey(random);
    int enough = random.from(2, MOST_RANGES);
    clientProcess.abandon(
        clientProcess.recorder.record(
            NAME,
            () ->
                admin
                    .describeTopic(topic)
                    .thenCompose(
                        now ->
                            now.ranges().size() < enough
                                ? admin.split(topic, key)
                                : admin.merge(topic, key)),
            (call, after) -> new Operation.Reshape(call, topic)));
  }

  private void queryCommitted(GroupContext team) {
    clientProcess.then(
        clientProcess.recorder.describe(NAME, admin, team.group),
        recordedStart ->
            context.mark(
                context.queried, new Bookmark(random.any(context.lasting), recordedStart), random),
        () -> {});
  }
}
