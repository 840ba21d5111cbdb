package dev.keel.raft.script;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.PeerFacts;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftNode;
import dev.keel.raft.core.RaftNode.Role;
import dev.keel.raft.core.StoredLog;
import dev.keel.raft.testing.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A node with its disk, and a state machine that is the list of the commands that it has applied.
 */
final class Replica implements PeerFacts {
  final ReplicaIncarnation id;
  final List<String> applied = new ArrayList<>();
  RaftNode node;

  private final Cluster cluster;
  private MemoryDisk disk;
  private long tenuresBegun;
  private boolean isStalled;
  private boolean isGivenUp;

  Replica(Cluster cluster, ReplicaIncarnation id, StoredLog log) {
    this.cluster = cluster;
    this.id = id;
    start(log, Tenure.FIRST);
  }

  /** Starts again with the proof. It loses what was not flushed. */
  void crash() {
    start(copyDisk(), tenure());
  }

  /** Starts again with the same disk, but without the proof. */
  void losePower() {
    restore(copyDisk());
  }

  void restore(StoredLog copy) {
    start(copy, new Tenure(++tenuresBegun));
  }

  /** As a machine does that has kept both an old disk and its proof. */
  void resume(StoredLog copy, Tenure tenure) {
    start(copy, tenure);
  }

  StoredLog copyDisk() {
    return disk.durable();
  }

  void stallDisk() {
    isStalled = true;
  }

  void resumeDisk() {
    isStalled = false;
  }

  /** From now on its disk counts as empty. */
  void giveUp() {
    isGivenUp = true;
    cluster.isolate(this);
  }

  /** Proposes a command, and delivers the messages that follow. No time passes. */
  void write(String command) {
    node.propose(
        new RaftEntryPayload.Commands(new Term(node.term()), List.of(Bytes.utf8(command))));
    cluster.deliver();
  }

  void reconfigure(UnaryOperator<RaftConfiguration> change) {
    node.reconfigure(change.apply(node.configuration()));
    cluster.deliver();
  }

  /** Whether a ReadIndex round that begins now is confirmed, with no time passing. */
  boolean canRead() {
    long round = node.beginReadRound();
    cluster.deliver();
    return leads() && node.confirmedReadRound() >= round;
  }

  /** Takes a snapshot that has one chunk for each command. */
  void compact() {
    node.compact(applied.stream().map(Bytes::utf8).toList());
    cluster.deliver();
  }

  boolean leads() {
    return node.role() == Role.LEADER;
  }

  boolean isAdmitted() {
    return node.standing().admitted();
  }

  Tenure tenure() {
    return node.standing().tenure();
  }

  /** Flushes and applies what it can, and returns what there is to send. */
  List<RaftMessage> work() {
    disk.write(node.takeWrites());
    while (!isStalled && disk.unflushedCount() > 0) {
      int count = disk.unflushedCount();
      disk.flush(count);
      node.persisted(count);
      disk.write(node.takeWrites());
    }
    RaftNode.Committed committed = node.takeCommitted();
    if (committed.snapshot() != null) {
      applied.clear();
      apply(committed.snapshot().chunks());
    }
    for (LogEntry entry : committed.entries()) {
      if (entry.payload() instanceof RaftEntryPayload.Commands commands) {
        apply(commands.encoded());
      }
    }
    return node.takeMessages();
  }

  @Override
  public boolean ranksAbove(ReplicaIncarnation peer) {
    return false;
  }

  @Override
  public boolean countsAsEmpty(ReplicaIncarnation peer) {
    return cluster.replica(peer).isGivenUp;
  }

  private void apply(List<Bytes> commands) {
    commands.forEach(command -> applied.add(command.toUtf8()));
  }

  private void start(StoredLog log, Tenure tenure) {
    disk = new MemoryDisk(log);
    node = new RaftNode(id, tenure, log, this, cluster.random, cluster.now());
    applied.clear();
    isStalled = false;
  }
}
