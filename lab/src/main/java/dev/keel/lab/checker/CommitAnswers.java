package dev.keel.lab.checker;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Carry;
import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.Operation.Leave;
import dev.keel.lab.checker.rules.CommitCoverage;
import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the answers to commits told their callers. A caller bills all that lies behind a cursor when
 * its commit is ok, whoever was given the cursor and whichever keys the broker moved. It drops
 * those records when it is told for certain that the keys or the member are gone.
 */
final class CommitAnswers {
  private final History history;
  private final Map<CursorRef, List<Commit>> byCursor;

  /** For each client, the commits of its cursors. */
  private final Map<String, List<Commit>> byIssuer;

  private final Map<String, List<Carry>> carries;

  CommitAnswers(History history) {
    this.history = history;
    byCursor = history.all(Commit.class).collect(Collectors.groupingBy(Commit::cursor));
    byIssuer =
        history.all(Commit.class).collect(Collectors.groupingBy(each -> each.cursor().client()));
    carries =
        history.ok(Carry.class).collect(Collectors.groupingBy(each -> each.cursor().client()));
  }

  /** A client's commits of its own cursors that may have taken effect. No other may move a key. */
  List<Commit> effectiveOf(String client) {
    return byIssuer.getOrDefault(client, List.of()).stream()
        .filter(commit -> isOwn(commit) && !commit.call().isRefused())
        .filter(commit -> commit.call().isOk() || !isDeniedLater(commit))
        .toList();
  }

  /** What other members were told that they could bill, of the records given to this client. */
  List<CommitCoverage.Cover> coversByOthers(String client) {
    Stream<CommitCoverage.Cover> committed =
        byIssuer.getOrDefault(client, List.of()).stream()
            .filter(commit -> !isOwn(commit) && commit.call().isOk())
            .map(commit -> coverOf(commit.cursor(), commit.call()));
    Stream<CommitCoverage.Cover> carried =
        carries.getOrDefault(client, List.of()).stream()
            .map(carry -> coverOf(carry.cursor(), carry.call()));
    return Stream.concat(committed, carried).toList();
  }

  void check(VerdictBuilder findings) {
    Map<String, Long> gone = new HashMap<>();
    history
        .all(InGroup.class)
        .filter(op -> op instanceof Leave || op.call().failedWith(ErrorCode.UNKNOWN_MEMBER))
        .forEach(op -> gone.merge(op.call().client(), op.call().returned(), Math::min));
    history
        .all(Commit.class)
        .filter(commit -> commit.cursor().received() > 0)
        .forEach(
            commit -> {
              checkResend(commit, findings);
              if (isOwn(commit)) {
                checkOwn(commit, findings);
              } else {
                checkAnothers(
                    commit,
                    gone.getOrDefault(commit.cursor().client(), RecordOutcome.NEVER),
                    findings);
              }
            });
    history
        .all(Carry.class)
        .forEach(carry -> findings.reach(CoverageCase.FETCH_FROM_FORMER_MEMBERS_CURSOR));
  }

  private void checkResend(Commit commit, VerdictBuilder findings) {
    if (!(saysGone(commit.call()) || commit.call().isStale())
        || copiesOf(commit).noneMatch(first -> first.call().precedes(commit.call()))) {
      return;
    }
    if (commit.call().isRefused()) {
      findings.breach(Promise.NO_WRONG_ANSWERS, "%s was refused, though it had been ok", commit);
    } else if (saysGone(commit.call())) {
      findings.reach(CoverageCase.COMMIT_RESENT_AFTER_LOSS);
    }
  }

  private static void checkOwn(Commit commit, VerdictBuilder findings) {
    if (commit.call().failedWith(ErrorCode.NOT_OWNER)) {
      if (commit.token() == null) {
        findings.breach(Promise.NO_WRONG_ANSWERS, "%s came after its library's release", commit);
      } else if (commit.call().isRefused()) {
        findings.reach(CoverageCase.COMMIT_AFTER_EARLY_RELEASE);
      }
    }
  }

  private void checkAnothers(Commit commit, long issuerGone, VerdictBuilder findings) {
    if (issuerGone < commit.call().invoked()) {
      findings.reach(CoverageCase.COMMIT_OF_FORMER_MEMBERS_CURSOR);
    }
    if (commit.call().isOk()
        && effectiveOf(commit.cursor().client()).stream()
            .anyMatch(own -> own.call().isOk() && own.cursor().received() > 0)) {
      findings.breach(Promise.BILLED_ONCE, "%s covers records that their member committed", commit);
    }
  }

  private boolean isDeniedLater(Commit unknown) {
    return copiesOf(unknown)
        .filter(CommitAnswers::isOwn)
        .map(Commit::call)
        .anyMatch(
            resend ->
                resend.isRefused()
                    && saysGone(resend)
                    && unknown.call().returned() < resend.invoked());
  }

  private Stream<Commit> copiesOf(Commit commit) {
    return byCursor.getOrDefault(commit.cursor(), List.of()).stream();
  }

  private static boolean saysGone(CallRecord call) {
    return call.failedWith(ErrorCode.NOT_OWNER) || call.failedWith(ErrorCode.UNKNOWN_MEMBER);
  }

  private static boolean isOwn(Commit commit) {
    return commit.cursor().client().equals(commit.call().client());
  }

  /** It bills, but gives the committed cursor no right to move. */
  private static CommitCoverage.Cover coverOf(CursorRef cursor, CallRecord ok) {
    return new CommitCoverage.Cover(0, cursor.received(), RecordOutcome.NEVER, ok.returned());
  }
}
