package dev.keel.raft.script;

import dev.keel.raft.core.RaftTimings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Where most scripts begin: a leads b and c, and d is not yet a member. */
abstract class ThreeVoters {
  final Cluster cluster = new Cluster(3);
  final Replica a = cluster.replica(0);
  final Replica b = cluster.replica(1);
  final Replica c = cluster.replica(2);
  final Replica d = cluster.newcomer();

  @BeforeEach
  final void electTheFirstLeader() {
    cluster.elect(a);
  }

  /** Followers learn what is committed, and a leader what they lack. */
  final void heartbeat() {
    cluster.run(2 * RaftTimings.HEARTBEAT_MILLIS);
  }

  final void addLearner() {
    a.reconfigure(now -> now.withLearner(d.id));
  }

  /** Logs the joint configuration in which the learner takes this voter's place. */
  final void beginToReplace(Replica leaving) {
    a.reconfigure(now -> now.joint(List.of(d.id), List.of(leaving.id)));
  }
}
