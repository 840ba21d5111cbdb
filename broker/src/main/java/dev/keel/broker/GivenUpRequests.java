package dev.keel.broker;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;

/**
 * What still passes between a disk that was given up and the cluster: only what an export needs.
 */
final class GivenUpRequests {
  static final Failure REFUSAL =
      Failure.refused(ErrorCode.UNAVAILABLE, "An operator has given up that broker's disk.");

  private GivenUpRequests() {}

  static boolean mayBeSent(Request<?> request) {
    return request instanceof ClusterRequest.Ping
        || request instanceof ClusterRequest.Exchange
        || request instanceof ClusterRequest.PullMap
        || request instanceof Request.FindLeader
        || request instanceof VnodeRequest.Inspect
        || request instanceof VnodeRequest.FindNeededCopies;
  }

  static boolean mayBeAnswered(DataRequest<?> request) {
    return request instanceof DataRequest.MeasureCopies
        || request instanceof DataRequest.AuditCopy
        || request instanceof DataRequest.ReadCopy;
  }
}
