package dev.keel.broker.raft;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Move;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** One term of office, from when its leader has caught up until it learns that it is over. */
final class Reign<C, R> implements Leadership<C, R> {
  private final Loop loop;
  private final Node node;
  private final Codec<C> codec;
  private final Deferred onChange;
  private final Term term;
  private final Proposals<R> proposals;
  private final Confirmations confirmations;
  private final Followers followers;
  private final RollCalls rollCalls;
  private final Moves moves;
  private final Handover handover;
  private boolean over;

  Reign(Surroundings host, Roster roster, Node node, Codec<C> codec, Deferred onChange) {
    this.loop = host.loop();
    this.node = node;
    this.codec = codec;
    this.onChange = onChange;
    this.term = node.term();
    this.proposals = new Proposals<>(node, term);
    this.confirmations = new Confirmations(node, term);
    this.followers = new Followers(node, host.clock());
    this.rollCalls = new RollCalls(node, host.clock(), followers);
    this.moves = new Moves(node, roster.self(), followers);
    this.handover = new Handover(node, roster, host, followers);
  }

  @Override
  public Term term() {
    return term;
  }

  @Override
  public void propose(C command, Callback<R> done) {
    admit(over ? notLeader() : proposals.offer(codec.encode(command), done), done);
  }

  @Override
  public void confirm(Callback<Term> done) {
    admit(over ? notLeader() : confirmations.offer(done), done);
  }

  private void admit(@Nullable Failure refusal, Callback<?> done) {
    if (refusal == null) {
      onChange.request();
    } else {
      loop.execute(() -> done.fail(refusal));
    }
  }

  boolean stands() {
    return node.leads(term);
  }

  void heard(Tenure from, Message message) {
    if (message instanceof Message.Appended ack && ack.term() == term.value()) {
      followers.answered(from, ack.round());
    }
  }

  void suspect(DiskId peer) {
    handover.suspect(peer);
  }

  /** Says whether an unhurried handover has now begun. */
  boolean review(boolean mayBegin) {
    boolean begun = handover.review(mayBegin);
    followers.review();
    return begun;
  }

  /** See {@link RaftHost#order}. */
  Move.Stage order(Move move) {
    onChange.request();
    return moves.order(move);
  }

  /** See {@link RaftHost#callRoll}. */
  void callRoll(Callback<Boolean> done) {
    confirm(rollCalls.begin(done));
  }

  void answer() {
    proposals.answer();
    confirmations.answer();
  }

  /** Hands MicroRaft what this turn has gathered. */
  void advance() {
    if (stands()) {
      handover.advance(moves.mustStepAside());
      if (!handover.holdsProposals()) {
        moves.advance();
        proposals.log();
      }
      confirmations.beginRound();
      rollCalls.answer();
    }
  }

  void end() {
    over = true;
    proposals.abandon(notLeader());
    confirmations.abandon(notLeader());
    rollCalls.abandon(notLeader());
  }

  private Failure notLeader() {
    return Failure.notLeader(node.likelyLeader());
  }
}
