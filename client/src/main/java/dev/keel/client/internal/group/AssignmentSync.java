package dev.keel.client.internal.group;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.GroupRequest.Sync;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks the coordinator for one member's assignment, with one request in flight at most. It asks
 * until it is answered, and backs off for as long as the answers bring nothing new.
 */
final class AssignmentSync {
  private final ClientSession session;
  private final MemberRef memberRef;
  private final Callback<Assignment> member;
  private final List<Runnable> afterNext = new ArrayList<>();
  private FencingToken latest;
  private int fruitless;
  private boolean wanted;
  private boolean asking;
  private boolean recheck;
  private boolean stopped;

  /** {@code member} hears each assignment, and a failure only when it has lost its place. */
  AssignmentSync(
      ClientSession session, MemberRef memberRef, FencingToken token, Callback<Assignment> member) {
    this.session = session;
    this.memberRef = memberRef;
    this.latest = token;
    this.member = member;
  }

  void request() {
    wanted = true;
    if (!asking) {
      asking = true;
      session.retries().after(fruitless, this::ask);
    }
  }

  /** Runs {@code next} after an attempt that begins later than now, however that ends. */
  void then(Runnable next) {
    afterNext.add(next);
    request();
  }

  /** Has the coordinator look first whether the topics have been made again. */
  void recheckTopics() {
    recheck = true;
    fruitless++;
    request();
  }

  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  private void ask() {
    List<Runnable> waiting = List.copyOf(afterNext);
    afterNext.clear();
    wanted = false;
    if (stopped) {
      goOn(waiting);
      return;
    }
    session.call(
        new Sync(memberRef.group(), memberRef.member(), recheck),
        result -> {
          if (!stopped) {
            Callback.of(this::answered, this::failed).complete(result);
          }
          goOn(waiting);
        });
  }

  private void answered(Assignment assignment) {
    fruitless = assignment.token().isAfter(latest) ? 0 : fruitless + 1;
    latest = assignment.token();
    recheck = false;
    member.ok(assignment);
  }

  private void failed(Failure failure) {
    if (failure.code() == ErrorCode.UNKNOWN_MEMBER) {
      member.fail(failure);
    } else {
      fruitless++;
      wanted = true;
    }
  }

  private void goOn(List<Runnable> waiting) {
    asking = false;
    waiting.forEach(Runnable::run);
    if (wanted) {
      request();
    }
  }
}
