package dev.keel.lab.cluster.traffic;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.recording.PollResult;
import dev.keel.lab.checker.recording.RecordedConsumer;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bills on commit, through a {@code GroupConsumer}. It may quit with records uncommitted, and
 * commit an older cursor, even one of an earlier session.
 */
final class LibraryMember {
  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final GroupContext team;
  private final ConsumerProfile profile;
  private final List<AppRecord> unbilled = new ArrayList<>();
  private String stay = "";
  private @Nullable PollResult previous;

  LibraryMember(TrafficContext context, ClientProcess clientProcess, GroupContext team) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.team = team;
    this.profile = new ConsumerProfile(context, clientProcess.random);
  }

  void join() {
    clientProcess.then(
        RecordedConsumer.join(
            clientProcess.recorder, clientProcess.keel, team.group, context.lasting),
        this::step,
        this::join);
  }

  private void step(RecordedConsumer member) {
    if (profile.quits()) {
      clientProcess.then(member.leave(), left -> clientProcess.rest(this::join));
    } else if (!context.over) {
      clientProcess.then(
          member.poll(profile.pollSize(), ConsumerProfile.POLL_WAIT), got -> handle(member, got));
    }
  }

  private void handle(RecordedConsumer member, Result<PollResult> result) {
    if (result instanceof Result.Ok<PollResult>(var received)) {
      if (profile.isSlow(received)) {
        clientProcess.loop.schedule(profile.slowBatchTime(), () -> take(member, received));
      } else {
        take(member, received);
      }
    } else if (ConsumerProfile.hasFailed(result, ErrorCode.CURSOR_EXPIRED)) {
      clientProcess.then(member.skipExpired(), skipped -> step(member), () -> step(member));
    } else {
      clientProcess.rest(() -> step(member));
    }
  }

  private void take(RecordedConsumer member, PollResult received) {
    if (!received.cursorRef().client().equals(stay)) {
      stay = received.cursorRef().client();
      unbilled.clear();
    }
    team.latest = received;
    unbilled.addAll(received.events());
    PollResult older = previous;
    previous = received;
    if (older != null && profile.commitsBehind(received)) {
      clientProcess.then(member.commit(older), answer -> commitIfDue(member, received));
    } else {
      commitIfDue(member, received);
    }
  }

  private void commitIfDue(RecordedConsumer member, PollResult received) {
    if (profile.commits(received, unbilled)) {
      clientProcess.then(member.commit(received), done -> bill(member), () -> step(member));
    } else {
      step(member);
    }
  }

  private void bill(RecordedConsumer member) {
    team.billed.addAll(unbilled);
    unbilled.clear();
    step(member);
  }
}
