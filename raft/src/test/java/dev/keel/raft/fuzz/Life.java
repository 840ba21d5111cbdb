package dev.keel.raft.fuzz;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.LogWrite;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftNode;
import dev.keel.raft.core.RaftNode.Role;
import dev.keel.raft.core.RaftTime;
import dev.keel.raft.core.StoredLog;
import dev.keel.raft.testing.MemoryDisk;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/** One run of a member's process: it hosts a node, on a disk that takes its time. */
final class Life {
  private static final int TICK_MILLIS = 25;
  private static final Bytes HALF_A_BATCH = Bytes.wrap(new byte[64 << 10]);

  private record Read(long term, long round, long index, Referee.Place committedBefore) {}

  final Member member;
  final RaftNode node;
  final Digest state = new Digest();
  private final Group group;

  private final Agenda agenda;
  private final Referee referee;
  private final MemoryDisk disk;
  private final Queue<Read> reads = new ArrayDeque<>();
  private final int flushMillis;
  private boolean isOver;
  private boolean isSuperseded;
  private boolean isFlushing;
  private long pausedUntilMillis;
  private long stalledUntilMillis;

  Life(Group group, Member member, Tenure tenure, StoredLog stored) {
    this.group = group;
    this.member = member;
    this.agenda = group.agenda;
    this.referee = group.referee;
    this.disk = new MemoryDisk(stored);
    this.flushMillis = group.pick(List.of(2, 2, 20, 200));
    this.node = new RaftNode(member.id, tenure, stored, member, group.random, now());
    Optional.ofNullable(node.takeCommitted().snapshot()).ifPresent(state::restore);
    after(group.random.nextInt(TICK_MILLIS), this::tick);
  }

  /** Returns what the crash leaves on the disk. */
  StoredLog end() {
    isOver = true;
    disk.flush(group.random.nextInt(disk.unflushedCount() + 1));
    referee.reachIf(disk.unflushedCount() > 0, RareCase.CRASH_LOST_WRITES);
    return durable();
  }

  StoredLog durable() {
    return disk.durable();
  }

  void pause(long millis) {
    pausedUntilMillis = agenda.millis() + millis;
  }

  void stallDisk(long millis) {
    stalledUntilMillis = agenda.millis() + millis;
  }

  /** Gives the node an input, once the process is awake, and deals with what comes out. */
  void run(Runnable input) {
    if (isOver) {
      return;
    }
    if (agenda.millis() < pausedUntilMillis) {
      after(pausedUntilMillis - agenda.millis() + group.random.nextInt(TICK_MILLIS), input);
      return;
    }
    input.run();
    store();
    applyCommitted();
    answerReads();
    node.takeMessages().forEach(group::send);
    if (node.isObsolete()) {
      member.startEmpty();
    }
    if (node.latestTenure().isAfter(node.standing().tenure()) && !isSuperseded) {
      // Safety must not depend on how soon the host acts on it.
      isSuperseded = true;
      agenda.after(group.random.nextInt(5_000), this::leaveTenure);
    }
  }

  private void leaveTenure() {
    if (!isOver) {
      member.onSuperseded(node.latestTenure());
    }
  }

  void write() {
    if (node.role() == Role.LEADER && !node.isTransferring()) {
      Bytes command = Bytes.utf8(Long.toString(group.random.nextLong()));
      Bytes padding = group.random.nextInt(8) == 0 ? HALF_A_BATCH : Bytes.EMPTY;
      node.propose(new RaftEntryPayload.Commands(new Term(node.term()), List.of(command, padding)));
    }
  }

  void read() {
    if (node.isEstablished()) {
      reads.add(
          new Read(node.term(), node.beginReadRound(), node.commitIndex(), referee.committed()));
    }
  }

  void compact() {
    if (node.appliedSinceSnapshot() > 0) {
      node.compact(state.chunks());
    }
  }

  private void tick() {
    node.tick(now());
    after(TICK_MILLIS, this::tick);
  }

  private void store() {
    List<LogWrite> writes = node.takeWrites();
    writes.forEach(
        write -> referee.reachIf(write instanceof LogWrite.Truncate, RareCase.LOG_TRUNCATED));
    disk.write(writes);
    int count = disk.unflushedCount();
    if (count > 0 && !isFlushing) {
      isFlushing = true;
      after(
          Math.max(stalledUntilMillis - agenda.millis(), group.random.nextInt(flushMillis)),
          () -> {
            isFlushing = false;
            disk.flush(count);
            node.persisted(count);
          });
    }
  }

  private void applyCommitted() {
    RaftNode.Committed committed = node.takeCommitted();
    if (committed.snapshot() != null) {
      state.restore(committed.snapshot());
      referee.applied(node, state);
      referee.reach(RareCase.SNAPSHOT_INSTALLED);
      referee.reachIf(!node.standing().admitted(), RareCase.SNAPSHOT_INSTALLED_WHILE_UNADMITTED);
    }
    for (LogEntry entry : committed.entries()) {
      state.apply(entry);
      referee.applied(node, state);
      group.mover.onCommitted(entry);
    }
  }

  private void answerReads() {
    if (node.role() != Role.LEADER) {
      reads.clear();
      return;
    }
    referee.leads(node);
    while (!reads.isEmpty() && reads.element().round() <= node.confirmedReadRound()) {
      Read read = reads.remove();
      referee.read(read.committedBefore(), read.term(), read.index());
      group.answeredReads++;
    }
  }

  private void after(long delayMillis, Runnable input) {
    agenda.after(delayMillis, () -> run(input));
  }

  private RaftTime now() {
    return new RaftTime(agenda.millis(), agenda.millis());
  }
}
