package dev.keel.broker.topic.seal;

import dev.keel.broker.topic.TopicContext;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterMap.FormerDisk;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request.Echo;
import java.util.List;

/**
 * Confirms that most of the roster has on disk that a writer was given up. Every quorum that the
 * writer asks before a produce then has a broker that tells it so, and it takes no more records.
 */
final class LostWriterFence {
  private final Callback<Done> done;
  private int needed;
  private int failuresToSpare;

  private LostWriterFence(int asked, int needed, Callback<Done> done) {
    this.needed = needed;
    this.failuresToSpare = asked - needed;
    this.done = done;
  }

  static void confirm(TopicContext context, DiskId writer, Callback<Done> done) {
    ClusterMap map = context.map();
    long lastEpoch =
        map.givenUpAfter(0).stream()
            .filter(each -> each.disk().equals(writer))
            .mapToLong(FormerDisk::lastEpoch)
            .max()
            .orElse(-1);
    if (lastEpoch < 0) {
      done.ok(Done.DONE); // Hundreds of disks have left since, or it is of another history.
      return;
    }
    List<Broker> serving = map.serving();
    int needed = Math.min(serving.size(), map.roster().size() / 2 + 1);
    var fence = new LostWriterFence(serving.size(), needed, done);
    for (Broker broker : serving) {
      context
          .replicas()
          .call(
              broker.disk(),
              new Echo(lastEpoch),
              result ->
                  fence.note(
                      result instanceof Result.Ok<Echo.Heard>(var heard)
                          && heard.givenUp().stream()
                              .anyMatch(each -> each.isNewsTo(writer, lastEpoch))));
    }
  }

  private void note(boolean knows) {
    if (knows && --needed == 0) {
      done.ok(Done.DONE);
    } else if (!knows && --failuresToSpare == -1) {
      Mark.REVIVAL_WAITS_FOR_THE_ROSTER.reach();
      done.refuse(ErrorCode.UNAVAILABLE, "Too few brokers know that the range's writer is lost.");
    }
  }
}
