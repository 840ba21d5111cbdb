package dev.keel.lab.checker.recording;

import dev.keel.client.Delivery;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.common.Done;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.CursorRef;
import dev.keel.lab.checker.Operation;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One session of a member that keeps its own token, and may be told to use an old one. */
public final class RecordedMember {
  private final HistoryRecorder recorder;
  private final MemberCalls calls;
  private final MemberRef memberRef;
  private final String group;
  private final String name;
  private FencingToken token;
  private @Nullable PollResult last;

  private RecordedMember(
      HistoryRecorder recorder, MemberCalls calls, String group, Assignment joined) {
    this.recorder = recorder;
    this.calls = calls;
    this.memberRef = new MemberRef(new GroupName(group), joined.member());
    this.group = group;
    this.name = nameOf(group, joined);
    this.token = joined.token();
  }

  public static CompletableFuture<Result<RecordedMember>> join(
      HistoryRecorder recorder, MemberCalls calls, String group, List<String> topics) {
    return recorder
        .recordAll(
            "joiner",
            () -> calls.join(group, topics),
            (call, answer) ->
                answer
                    .map(joined -> arrival(call.by(nameOf(group, joined)), group, topics, joined))
                    .orElseGet(() -> List.of(new Operation.Join(call, group, topics))))
        .thenApply(
            result -> result.map(joined -> new RecordedMember(recorder, calls, group, joined)));
  }

  /** The client to which the history puts down all that is done in this member's name. */
  public String name() {
    return name;
  }

  public MemberRef memberRef() {
    return memberRef;
  }

  /** The token that its last heartbeat gave. */
  public FencingToken token() {
    return token;
  }

  public CompletableFuture<Result<Assignment>> heartbeat() {
    return recorder.record(
        name,
        () -> calls.heartbeat(memberRef).thenApply(this::adopt),
        (call, answer) ->
            new Operation.Ask(call, group, answer.map(HistoryRecorder::standing).orElse(null)));
  }

  /** Reads on from its last cursor. One fetch may be outstanding at a time. */
  public CompletableFuture<Result<PollResult>> fetch(FencingToken carried, int max, Duration wait) {
    return recorder.record(name, () -> fetch(carried, max, wait, false), fetchUnder(carried));
  }

  /** Makes its first fetch from a cursor of its earlier session. */
  public CompletableFuture<Result<PollResult>> fetchFrom(
      PollResult former, int max, Duration wait) {
    FencingToken carried = token;
    return recorder.recordAll(
        name,
        () ->
            calls
                .fetch(new FetchRequest(memberRef, carried, former.cursor(), max, wait, false))
                .thenApply(this::take),
        (call, delivery) ->
            List.of(
                new Operation.Carry(call, former.cursorRef()),
                fetchUnder(carried).apply(call, delivery)));
  }

  /** Reads on, carrying on past whatever retention has deleted. */
  public CompletableFuture<Result<PollResult>> fetchSkippingExpired(
      FencingToken carried, int max, Duration wait) {
    return recorder.recordAll(
        name,
        () -> fetch(carried, max, wait, true),
        (call, delivery) ->
            Stream.concat(
                    delivery.stream().map(skipped -> new Operation.Skip(call)),
                    Stream.of(fetchUnder(carried).apply(call, delivery)))
                .toList());
  }

  private CompletableFuture<PollResult> fetch(
      FencingToken carried, int max, Duration wait, boolean skips) {
    return calls
        .fetch(
            new FetchRequest(
                memberRef, carried, last == null ? null : last.cursor(), max, wait, skips))
        .thenApply(this::take);
  }

  private BiFunction<CallRecord, Optional<PollResult>, Operation> fetchUnder(FencingToken carried) {
    return (call, delivery) ->
        new Operation.Fetch(
            call,
            group,
            carried,
            carried.generation(),
            delivery.map(PollResult::events).orElse(List.of()));
  }

  public CompletableFuture<Result<Done>> commit(
      FencingToken carried, PollResult delivery, boolean release) {
    return recorder.record(
        name,
        () -> calls.commit(memberRef, carried, delivery.cursor(), release),
        (call, done) -> new Operation.Commit(call, group, carried, delivery.cursorRef()));
  }

  public CompletableFuture<Result<Done>> leave() {
    return recorder.record(
        name, () -> calls.leave(memberRef), (call, done) -> new Operation.Leave(call, group));
  }

  private static List<Operation> arrival(
      CallRecord call, String group, List<String> topics, Assignment joined) {
    return List.of(
        new Operation.Join(call, group, topics),
        new Operation.Ask(call, group, HistoryRecorder.standing(joined)));
  }

  private static String nameOf(String group, Assignment joined) {
    return group + "-" + joined.member();
  }

  private Assignment adopt(Assignment assignment) {
    token = assignment.token();
    return assignment;
  }

  private PollResult take(Delivery delivery) {
    int received = (last == null ? 0 : last.cursorRef().received()) + delivery.records().size();
    CursorRef cursorRef = new CursorRef(name, received, recorder.now());
    last =
        new PollResult(
            recorder.eventsOf(delivery.records()),
            delivery.cursor(),
            cursorRef,
            delivery.revoking());
    return last;
  }
}
