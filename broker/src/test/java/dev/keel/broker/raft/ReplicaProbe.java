package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Callback;
import dev.keel.runtime.Loop;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process's replica of one group, as its user sees it. */
final class ReplicaProbe implements RoleListener<ListCommand, Integer> {
  private final DiskId disk;
  private final Loop loop;
  private final RaftHistory history;
  private final ListStateMachine stateMachine;
  private @Nullable Leadership<ListCommand, Integer> latest;
  private @Nullable LeaderHint hint;
  private boolean leading;
  private int unanswered;

  ReplicaProbe(DiskId disk, Loop loop, RaftHistory history) {
    this.disk = disk;
    this.loop = loop;
    this.history = history;
    this.stateMachine = new ListStateMachine(history);
  }

  @Override
  public void lead(Leadership<ListCommand, Integer> leadership) {
    check(!leading, "a leader resigns before it leads again");
    history.led(leadership.term(), disk);
    latest = leadership;
    leading = true;
  }

  @Override
  public void resign() {
    check(leading && unanswered == 0, "a leader answers everyone, and then resigns once");
    leading = false;
  }

  @Override
  public void leaderIs(@Nullable LeaderHint leader) {
    hint = leader;
  }

  boolean isLeading() {
    return leading;
  }

  @Nullable LeaderHint hint() {
    return hint;
  }

  ListStateMachine stateMachine() {
    return stateMachine;
  }

  RecordingCallback<Integer> propose() {
    return propose(history.nextId(), 0);
  }

  RecordingCallback<Integer> proposeOfSize(int bytes) {
    return propose(history.nextId(), bytes);
  }

  /** Proposes through the latest leadership, even if that is over. */
  RecordingCallback<Integer> propose(long id, int bytes) {
    return propose(requireNonNull(latest), id, bytes);
  }

  /** Like a timer that is set in this term, and fires whenever it is asked to. */
  Supplier<RecordingCallback<Integer>> proposeLater() {
    Leadership<ListCommand, Integer> leadership = requireNonNull(latest);
    return () -> propose(leadership, history.nextId(), 0);
  }

  private RecordingCallback<Integer> propose(
      Leadership<ListCommand, Integer> leadership, long id, int bytes) {
    ListCommand command = new ListCommand(id, leadership.term(), Bytes.wrap(new byte[bytes]));
    return ask(
        leadership,
        done -> leadership.propose(command, done),
        result -> history.answered(id, result));
  }

  RecordingCallback<Term> confirm() {
    Leadership<ListCommand, Integer> leadership = requireNonNull(latest);
    Term latestTerm = history.latestTerm();
    int acknowledged = history.acknowledged();
    return ask(
        leadership,
        leadership::readIndex,
        Callback.of(
            term -> {
              check(!latestTerm.isAfter(term), "a term that had a successor is not confirmed");
              check(stateMachine.ids().size() >= acknowledged, "a confirmed read is up to date");
            },
            failure -> check(failure.isRefusal(), "a confirmation fails with a refusal")));
  }

  private <T> RecordingCallback<T> ask(
      Leadership<ListCommand, Integer> leadership, Consumer<Callback<T>> call, Callback<T> judge) {
    RecordingCallback<T> answer = new RecordingCallback<>();
    loop.execute(
        () -> {
          int owed = leading && leadership.equals(latest) ? 1 : 0;
          unanswered += owed;
          call.accept(
              result -> {
                unanswered -= owed;
                judge.complete(result);
                answer.complete(result);
              });
          check(!answer.isGiven(), "a callback never runs from inside the call");
        });
    return answer;
  }
}
