package dev.keel.broker.raft.leader;

import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.node.FollowerProgressTracker;
import dev.keel.broker.raft.node.RaftDriver;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.RaftNode;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's state for one term, from when it has applied the earlier terms' entries until it
 * learns that the term is over.
 */
public final class LeaderState<C, R> implements Leadership<C, R> {
  private final Loop loop;
  private final RaftDriver<R> driver;
  private final RaftNode node;
  private final Codec<C> codec;
  private final Deferred onChange;
  private final Term term;
  private final ProposalQueue<R> proposals;
  private final ReadIndexBatcher readIndex;
  private final FollowerProgressTracker followers;
  private final VoterLivenessCheck voterCheck;
  private final RaftReconfiguration reconfiguration;
  private final LeadershipTransfer transfer;
  private boolean ended;

  public LeaderState(
      RaftContext context,
      ReplicaSetView replicaSetView,
      RaftDriver<R> driver,
      Codec<C> codec,
      Deferred onChange) {
    this.loop = context.loop();
    this.driver = driver;
    this.node = driver.node();
    this.codec = codec;
    this.onChange = onChange;
    this.term = new Term(node.term());
    this.proposals = new ProposalQueue<>(node, term);
    this.readIndex = new ReadIndexBatcher(node, term);
    this.followers = new FollowerProgressTracker(node);
    this.voterCheck = new VoterLivenessCheck(node, context.clock(), followers);
    this.reconfiguration = new RaftReconfiguration(driver, replicaSetView.self(), followers);
    this.transfer = new LeadershipTransfer(node, replicaSetView, context, followers);
  }

  @Override
  public Term term() {
    return term;
  }

  @Override
  public void propose(C command, Callback<R> done) {
    admit(ended ? notLeader() : proposals.offer(codec.encode(command), done), done);
  }

  @Override
  public void readIndex(Callback<Term> done) {
    admit(ended ? notLeader() : readIndex.offer(done), done);
  }

  private void admit(@Nullable Failure refusal, Callback<?> done) {
    if (refusal == null) {
      onChange.request();
    } else {
      loop.execute(() -> done.fail(refusal));
    }
  }

  public boolean isCurrent() {
    return node.role() == RaftNode.Role.LEADER && node.term() == term.value();
  }

  public void onApplied(LogEntry entry, List<Result<R>> results) {
    proposals.onApplied(entry, results);
  }

  public void suspect(DiskId peer) {
    transfer.suspect(peer);
  }

  /** Says whether a non-urgent leadership transfer has now begun. */
  public boolean tick(boolean mayBegin) {
    boolean begun = transfer.tick(mayBegin);
    followers.tick();
    return begun;
  }

  public List<DiskId> newcomersOutOfReach() {
    return reconfiguration.newcomersOutOfReach();
  }

  /** See {@code RaftHost.moveReplica}. */
  public ReplicaMove.Stage moveReplica(ReplicaMove move) {
    onChange.request();
    return reconfiguration.request(move);
  }

  /** See {@code RaftHost.checkVoters}. */
  public void checkVoters(Callback<Boolean> done) {
    readIndex(voterCheck.begin(done));
  }

  public void answer() {
    proposals.answer();
    if (isCurrent()) {
      readIndex.answer();
    }
  }

  /** Hands the node what this turn has gathered. */
  public void advance() {
    if (isCurrent()) {
      transfer.advance(reconfiguration.nextToLeave());
      if (!transfer.holdsProposals()) {
        reconfiguration.advance();
        proposals.appendToLog();
      }
      readIndex.beginRound();
      voterCheck.answer();
    }
  }

  public void end() {
    ended = true;
    proposals.failAll(notLeader());
    readIndex.failAll(notLeader());
    voterCheck.failAll(notLeader());
  }

  private Failure notLeader() {
    return Failure.notLeader(driver.likelyLeader());
  }
}
