package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.api.StateMachine;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.List;

/**
 * A state machine that lists the commands it was given, and answers each with its place in the
 * list.
 */
final class ListStateMachine implements StateMachine<ListCommand, Integer> {
  /** A command that breaks the state machine. */
  static final long POISON = -1;

  /** The command of a recovery, which is listed as the negative of its term. */
  static final ListCommand RECOVERED = new ListCommand(0, Term.NONE, Bytes.EMPTY);

  private static final int IDS_PER_PAGE = 500;

  private record Page(List<Long> ids) {}

  private final RaftHistory history;
  private final List<Long> ids = new ArrayList<>();
  private final List<Bytes> fullPages = new ArrayList<>();
  private int restores;

  ListStateMachine(RaftHistory history) {
    this.history = history;
  }

  List<Long> ids() {
    return ids;
  }

  int restores() {
    return restores;
  }

  @Override
  public Result<Integer> apply(ListCommand command, Term term) {
    if (command.equals(RECOVERED)) {
      write(-term.value());
      return Result.ok(ids.size());
    }
    check(command.id() != POISON, "no note is poisoned");
    check(command.term().equals(term), "a command is applied in the term that proposed it");
    write(command.id());
    return Result.ok(ids.size());
  }

  @Override
  public List<Bytes> snapshot() {
    List<Bytes> pages = new ArrayList<>(fullPages);
    for (int from = pages.size() * IDS_PER_PAGE; from <= ids.size(); from += IDS_PER_PAGE) {
      int to = Math.min(ids.size(), from + IDS_PER_PAGE);
      pages.add(Codec.of(Page.class).encode(new Page(ids.subList(from, to))));
    }
    keepFullPages(pages);
    return pages;
  }

  @Override
  public void restore(List<Bytes> snapshot) {
    restores++;
    ids.clear();
    keepFullPages(snapshot);
    snapshot.forEach(page -> Codec.of(Page.class).decode(page).ids().forEach(this::write));
  }

  /** Later snapshots share them, as a vnode's share its pages of sealed segments. */
  private void keepFullPages(List<Bytes> pages) {
    fullPages.clear();
    fullPages.addAll(pages.subList(0, pages.size() - 1));
  }

  private void write(long id) {
    history.applied(ids.size(), id);
    ids.add(id);
  }
}
