package dev.keel.client.internal.admin;

import static java.util.Comparator.comparingLong;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.wire.TopicRequest.ListOrphans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the records to leave out when some orphaned tails of one topic are republished. A resend
 * may be in the topic, or may itself have been orphaned. Then the later tail stores the record, so
 * both must be republished together: whoever chose only one may discard the other.
 */
final class RepublishPlanner {
  /** A repeat must leave out the same records, in whatever order it names the tails. */
  private static final Comparator<TailSummary> EARLIEST_FIRST =
      comparingLong((TailSummary each) -> each.timestamps.getMin())
          .thenComparingLong(each -> each.tail.segment().number())
          .thenComparingLong(each -> each.tail.from());

  private final ClientSession session;
  private final List<OrphanedTail> chosen;
  private final boolean acceptDuplicates;
  private final Callback<Map<OrphanedTail, Set<Long>>> done;
  private final List<TailSummary> summaries = new ArrayList<>();
  private final Map<OrphanedTail, Set<Long>> leftOut = new LinkedHashMap<>();

  /** No two of the {@code chosen} begin alike. {@code done} gets positions for each. */
  RepublishPlanner(
      ClientSession session,
      List<OrphanedTail> chosen,
      boolean acceptDuplicates,
      Callback<Map<OrphanedTail, Set<Long>>> done) {
    this.session = session;
    this.chosen = chosen;
    this.acceptDuplicates = acceptDuplicates;
    this.done = done;
  }

  void start() {
    if (summaries.size() < chosen.size()) {
      var summary = new TailSummary(chosen.get(summaries.size()));
      summaries.add(summary);
      new TailReader(session, summary.tail, summary::add)
          .read(summary.tail.from(), done, this::start);
      return;
    }
    summaries.sort(EARLIEST_FIRST);
    if (acceptDuplicates) {
      searchLatest();
    } else {
      session.call(
          new ListOrphans(chosen.getFirst().topic()),
          done.delegateFailure(
              listed -> checkOthers(listed.tails().stream().filter(this::isOther).toList())));
    }
  }

  /** Tails that begin alike get the same producer's name, which stores their records once. */
  private boolean isOther(OrphanedTail listed) {
    return chosen.stream()
        .noneMatch(tail -> tail.segment().equals(listed.segment()) && tail.from() == listed.from());
  }

  private void checkOthers(List<OrphanedTail> others) {
    if (others.isEmpty()) {
      searchLatest();
      return;
    }
    var other = new TailSummary(others.getFirst());
    new TailReader(session, other.tail, other::add)
        .read(
            other.tail.from(),
            Callback.of(unused -> {}, failure -> done.fail(unreadable(other.tail, failure))),
            () -> {
              if (summaries.stream().anyMatch(other::mayShareRecordsWith)) {
                done.refuse(
                    ErrorCode.CONFLICT,
                    "Tail "
                        + other.tail.name()
                        + " may hold some of the same records: name it too, so that each is stored once.");
              } else {
                checkOthers(others.subList(1, others.size()));
              }
            });
  }

  private static Failure unreadable(OrphanedTail other, Failure failure) {
    return Failure.refused(
        failure.code(),
        "Tail "
            + other.name()
            + " may hold some of the same records, and cannot be read: start its broker, or add --accept-duplicates.");
  }

  private void searchLatest() {
    int index = summaries.size() - leftOut.size() - 1;
    if (index < 0) {
      done.ok(leftOut);
      return;
    }
    TailSummary next = summaries.get(index);
    Map<OrphanedTail, Set<Long>> later = new LinkedHashMap<>();
    summaries.subList(index + 1, summaries.size()).stream()
        .filter(next::mayShareRecordsWith)
        .forEach(each -> later.put(each.tail, leftOut.getOrDefault(each.tail, Set.of())));
    Callback<Set<Long>> found =
        done.delegateFailure(
            resent -> {
              leftOut.put(next.tail, resent);
              searchLatest();
            });
    new ResentRecordSearch(session, next, later, acceptDuplicates, found).start();
  }
}
