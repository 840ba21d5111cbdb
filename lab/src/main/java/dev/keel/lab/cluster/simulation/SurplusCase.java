package dev.keel.lab.cluster.simulation;

import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.World;

/** Shows that a run reached the removal of surplus copies. */
enum SurplusCase {
  COPY_AUDIT_ORDERED,
  COPIES_CONFIRMED;

  /**
   * Decoding every frame would be costly, and these calls are no longer when they name one segment.
   */
  private static final int LONGEST_FRAME_BYTES = 32;

  static void count(World world, RunLog runLog) {
    world.tap(
        sent -> {
          if (sent.frame().length() <= LONGEST_FRAME_BYTES
              && Frame.CODEC.kindOf(sent.frame()) == Frame.Call.class
              && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call) {
            if (call.request() instanceof DataRequest.AuditCopy) {
              runLog.count("surplus", COPY_AUDIT_ORDERED, 1);
            } else if (call.request() instanceof DataRequest.ConfirmCopies) {
              runLog.count("surplus", COPIES_CONFIRMED, 1);
            }
          }
        });
  }
}
