package dev.keel.lab.checker.recording;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.CursorRef;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Leave;
import dev.keel.lab.checker.Operation.Skip;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A member that leaves its token to the library. It makes one poll at a time. Each time that it
 * loses its place and joins again, the history has a new client.
 */
public final class RecordedConsumer {
  private final HistoryRecorder recorder;
  private final String group;
  private final GroupConsumer consumer;
  private String name;
  private int received;
  private @Nullable Delivery lastDelivery;

  private RecordedConsumer(
      HistoryRecorder recorder, String group, GroupConsumer consumer, String name) {
    this.recorder = recorder;
    this.group = group;
    this.consumer = consumer;
    this.name = name;
  }

  public static CompletableFuture<Result<RecordedConsumer>> join(
      HistoryRecorder recorder, InternalClient client, String group, List<String> topics) {
    return join(recorder, client, group, topics, RecordedStart.EARLIEST);
  }

  public static CompletableFuture<Result<RecordedConsumer>> join(
      HistoryRecorder recorder,
      InternalClient client,
      String group,
      List<String> topics,
      RecordedStart start) {
    String name = newName(recorder);
    return recorder
        .record(
            "joiner",
            () -> client.join(group, topics, start.start()),
            (call, consumer) ->
                new Join(call.isOk() ? call.by(name) : call, group, topics, start.beginning()))
        .thenApply(
            joined -> joined.map(member -> new RecordedConsumer(recorder, group, member, name)));
  }

  public CompletableFuture<Result<PollResult>> poll(int max, Duration wait) {
    String polling = name;
    return recorder.recordAll(
        polling,
        () -> consumer.poll(max, wait).thenApply(this::take),
        (call, delivery) ->
            polling.equals(name)
                ? List.of(fetchOf(call, delivery))
                : List.of(lossOfPlace(call), fetchOf(call, delivery)));
  }

  public CompletableFuture<Result<Done>> commit(PollResult delivery) {
    return recorder.record(
        delivery.cursorRef().client(),
        () -> consumer.commit(delivery.cursor()),
        (call, done) -> new Commit(call, group, null, delivery.cursorRef()));
  }

  public CompletableFuture<Result<Done>> skipExpired() {
    return recorder.record(name, consumer::skipExpired, (call, done) -> new Skip(call));
  }

  public CompletableFuture<Result<Done>> leave() {
    return recorder.record(name, consumer::leave, (call, done) -> new Leave(call, group));
  }

  /**
   * Ends the session of the last delivery from outside, as an operator can. The history has that as
   * a leave with no answer, since the consumer learns of it only later.
   */
  public CompletableFuture<Result<Done>> expelThrough(GroupCalls calls) {
    var issuer = requireNonNull(DecodedCursor.of(lastDelivery().cursor()).issuer());
    Failure unseen = Failure.unknown(ErrorCode.UNAVAILABLE, "The answer went to another client.");
    return recorder.record(
        name,
        () ->
            calls
                .leave(new MemberRef(issuer.group(), issuer.member()))
                .exceptionally(thrown -> Done.DONE)
                .thenCompose(done -> CompletableFuture.<Done>failedFuture(unseen.toException())),
        (call, done) -> new Leave(call, group));
  }

  /** Whether the member still has the session that gave this delivery. Call it on the loop. */
  public boolean isCurrent(PollResult delivery) {
    return KeelConsumer.isCurrent(consumer, delivery.cursor());
  }

  public boolean isConfirmed() {
    return KeelConsumer.isConfirmed(consumer);
  }

  public void noteProgress() {
    KeelConsumer.noteProgress(consumer);
  }

  public void reportLag(String topic) {
    KeelConsumer.reportLag(consumer, topic);
  }

  /** The delivery behind the last poll's result, as the library gave it. */
  public Delivery lastDelivery() {
    return requireNonNull(lastDelivery);
  }

  private PollResult take(Delivery delivery) {
    lastDelivery = delivery;
    if (delivery.restarted()) {
      name = newName(recorder);
      received = 0;
    }
    received += delivery.records().size();
    CursorRef cursorRef = new CursorRef(name, received, recorder.now());
    return new PollResult(
        recorder.eventsOf(delivery.records()), delivery.cursor(), cursorRef, delivery.revoking());
  }

  /** The library hides the answer from which it learnt that the member was gone. */
  private Ask lossOfPlace(CallRecord poll) {
    Failure gone = Failure.refused(ErrorCode.UNKNOWN_MEMBER, "The consumer has joined again.");
    return new Ask(
        new CallRecord(poll.client(), poll.host(), poll.returned(), poll.returned(), gone),
        group,
        null);
  }

  private Fetch fetchOf(CallRecord call, Optional<PollResult> delivery) {
    return new Fetch(
        call.by(name),
        group,
        null,
        delivery
            .map(got -> DecodedCursor.of(got.cursor()).issuer())
            .map(DecodedCursor.Issuer::generation)
            .orElse(Generation.NONE),
        delivery.map(PollResult::events).orElse(List.of()));
  }

  private static String newName(HistoryRecorder recorder) {
    return "consumer-" + recorder.now();
  }
}
