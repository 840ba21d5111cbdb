package dev.keel.broker.segment;

import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.protocol.wire.VnodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs on a disk that was given up and has come back, once it has shown the vnodes all its copies.
 * It waits until none of them needs the disk for an orphaned tail.
 */
public record GivenUpDiskRelease(DataContext context, Runnable released) {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  public void await(BooleanSupplier auditIsCurrent) {
    Gather.<Vnode, VnodeStatus>all(
        context.router().ring().vnodes(),
        (vnode, done) -> context.router().call(new VnodeRequest.Inspect(vnode.id()), PERIOD, done),
        result -> {
          if (!auditIsCurrent.getAsBoolean()) {
            return;
          }
          if (result instanceof Result.Ok<List<VnodeStatus>>(var vnodes)
              && vnodes.stream().noneMatch(this::needsThisDisk)) {
            released.run();
          } else {
            context.loop().schedule(PERIOD, () -> await(auditIsCurrent));
          }
        });
  }

  private boolean needsThisDisk(VnodeStatus vnode) {
    return vnode.givenUpHolders().contains(context.self());
  }
}
