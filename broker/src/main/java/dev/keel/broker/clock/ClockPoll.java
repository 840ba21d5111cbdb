package dev.keel.broker.clock;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.DataRequest.ReadClock;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Reads the clocks of some replicas once, and answers with the majority that agree most closely.
 */
public final class ClockPoll {
  /** Clocks this close need no third opinion, so a slow replica does not delay the poll. */
  public static final long CLOSE_MILLIS = Duration.ofSeconds(1).toMillis();

  /** Of two clocks further apart than this, one is wrong, and nothing says which. */
  private static final long MAX_SPREAD_MILLIS = Duration.ofMinutes(1).toMillis();

  private final int majority;
  private final Callback<MajorityTime> done;
  private final List<Long> readings = new ArrayList<>();
  private int unanswered;
  private boolean finished;

  private ClockPoll(int replicas, Callback<MajorityTime> done) {
    this.majority = replicas / 2 + 1;
    this.unanswered = replicas;
    this.done = done;
  }

  /** {@code connections} lead to other brokers' data loops. */
  public static void run(
      Loop loop,
      DiskId self,
      ConnectionPool connections,
      List<DiskId> replicas,
      Callback<MajorityTime> done) {
    ClockPoll poll = new ClockPoll(replicas.size(), done);
    for (DiskId replica : replicas) {
      if (replica.equals(self)) {
        poll.answered(Result.ok(new ReadClock.Time(loop.wallMillis())));
      } else {
        connections.call(replica, new ReadClock(), poll::answered);
      }
    }
  }

  private void answered(Result<ReadClock.Time> result) {
    if (finished) {
      return;
    }
    unanswered--;
    if (result instanceof Result.Ok<ReadClock.Time>(var time)) {
      readings.add(time.wallMillis());
    }
    long allowedMillis = unanswered == 0 ? MAX_SPREAD_MILLIS : CLOSE_MILLIS;
    Optional<MajorityTime> agreed =
        closestMajority().filter(time -> time.spreadMillis() <= allowedMillis);
    finished = agreed.isPresent() || unanswered == 0;
    if (agreed.isPresent()) {
      done.ok(agreed.get());
    } else if (finished) {
      done.refuse(ErrorCode.UNAVAILABLE, "No majority of the replicas agrees on the time.");
    }
  }

  private Optional<MajorityTime> closestMajority() {
    Collections.sort(readings);
    return IntStream.rangeClosed(0, readings.size() - majority)
        .mapToObj(
            first -> new MajorityTime(readings.get(first), readings.get(first + majority - 1)))
        .min(Comparator.comparingLong(MajorityTime::spreadMillis));
  }
}
