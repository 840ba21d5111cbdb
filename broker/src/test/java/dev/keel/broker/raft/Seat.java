package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Callback;
import dev.keel.runtime.Loop;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process's replica of one group, as its user sees it. */
final class Seat implements RoleListener<Note, Integer> {
  private final DiskId disk;
  private final Loop loop;
  private final History history;
  private final Notebook notebook;
  private @Nullable Leadership<Note, Integer> latest;
  private @Nullable LeaderHint hint;
  private boolean leading;
  private int unanswered;

  Seat(DiskId disk, Loop loop, History history) {
    this.disk = disk;
    this.loop = loop;
    this.history = history;
    this.notebook = new Notebook(history);
  }

  @Override
  public void lead(Leadership<Note, Integer> leadership) {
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

  Notebook notebook() {
    return notebook;
  }

  Answer<Integer> propose() {
    return propose(history.nextId(), 0);
  }

  Answer<Integer> proposeOfSize(int bytes) {
    return propose(history.nextId(), bytes);
  }

  /** Proposes through the latest leadership, even if that is over. */
  Answer<Integer> propose(long id, int bytes) {
    return propose(requireNonNull(latest), id, bytes);
  }

  /** Like a timer that is set in this term, and fires whenever it is asked to. */
  Supplier<Answer<Integer>> proposeLater() {
    Leadership<Note, Integer> leadership = requireNonNull(latest);
    return () -> propose(leadership, history.nextId(), 0);
  }

  private Answer<Integer> propose(Leadership<Note, Integer> leadership, long id, int bytes) {
    Note note = new Note(id, leadership.term(), Bytes.wrap(new byte[bytes]));
    return ask(
        leadership, done -> leadership.propose(note, done), result -> history.answered(id, result));
  }

  Answer<Term> confirm() {
    Leadership<Note, Integer> leadership = requireNonNull(latest);
    Term latestTerm = history.latestTerm();
    int acknowledged = history.acknowledged();
    return ask(
        leadership,
        leadership::confirm,
        Callback.of(
            term -> {
              check(!latestTerm.isAfter(term), "a term that had a successor is not confirmed");
              check(notebook.ids().size() >= acknowledged, "a confirmed read is up to date");
            },
            failure -> check(failure.isRefusal(), "a confirmation fails with a refusal")));
  }

  private <T> Answer<T> ask(
      Leadership<Note, Integer> leadership, Consumer<Callback<T>> call, Callback<T> judge) {
    Answer<T> answer = new Answer<>();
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
