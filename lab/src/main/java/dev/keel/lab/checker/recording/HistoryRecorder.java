package dev.keel.lab.checker.recording;

import dev.keel.client.Producer;
import dev.keel.client.ReadRecord;
import dev.keel.client.Receipt;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Audit;
import dev.keel.lab.checker.Operation.Identify;
import dev.keel.lab.checker.Operation.Pinned;
import dev.keel.lab.checker.Operation.Produce;
import dev.keel.lab.checker.Operation.Retain;
import dev.keel.lab.checker.Operation.Standing;
import dev.keel.lab.checker.ReadStart;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Collects the operations of a run. Any thread may use it. */
public final class HistoryRecorder {
  private static final Failure UNANSWERED =
      Failure.unknown(ErrorCode.CLOSED, "The call had not ended when the run did.");

  private final OperationLog operationLog;
  private final String host;

  /**
   * @param clock in nanoseconds
   */
  public HistoryRecorder(LongSupplier clock) {
    this(new OperationLog(clock), CallRecord.ANYWHERE);
  }

  private HistoryRecorder(OperationLog operationLog, String host) {
    this.operationLog = operationLog;
    this.host = host;
  }

  /** Records into the same history, for clients on a host that the log of faults may name. */
  public HistoryRecorder on(String otherHost) {
    return new HistoryRecorder(operationLog, otherHost);
  }

  /** Likewise, for probes that keep to one broker or route. They are owed no progress. */
  public HistoryRecorder pinnedOn(String otherHost) {
    HistoryRecorder pinned = on(otherHost);
    add(new Pinned(pinned.moment("tester")));
    return pinned;
  }

  public FaultLog faults() {
    return new FaultLog(operationLog);
  }

  /** The clock's time, but never the same twice, so that one moment's calls keep their order. */
  public long now() {
    return operationLog.now();
  }

  /** A call that takes no time, for what the tester itself has to say. */
  public CallRecord moment(String client) {
    long now = now();
    return new CallRecord(client, host, now, now, null);
  }

  public void add(Operation operation) {
    operationLog.add(operation);
  }

  /**
   * Records no more calls, so that an audit can come after them all. Those under way are unknown.
   */
  public void conclude() {
    operationLog.conclude();
  }

  /** All so far. Calls that have not ended are unknown, and faults last until now. */
  public History history() {
    return new History(operationLog.operations());
  }

  /**
   * Makes a call and records it. The future fails only for what is not one of Keel's failures.
   *
   * @param operation is given the answer, or nothing if the call failed
   */
  public <T> CompletableFuture<Result<T>> record(
      String client,
      Supplier<CompletableFuture<T>> request,
      BiFunction<CallRecord, Optional<T>, Operation> operation) {
    return recordAll(client, request, (call, answer) -> List.of(operation.apply(call, answer)));
  }

  /** Records a call that stands for several operations. */
  public <T> CompletableFuture<Result<T>> recordAll(
      String client,
      Supplier<CompletableFuture<T>> request,
      BiFunction<CallRecord, Optional<T>, List<Operation>> operations) {
    long invoked =
        operationLog.begin(
            (from, to) ->
                operations.apply(
                    new CallRecord(client, host, from, to, UNANSWERED), Optional.empty()));
    return request
        .get()
        .handle(
            (answer, thrown) -> {
              Failure failure = thrown == null ? null : failureOf(thrown);
              CallRecord call = new CallRecord(client, host, invoked, now(), failure);
              operationLog.end(invoked, operations.apply(call, Optional.ofNullable(answer)));
              return failure == null ? Result.ok(answer) : Result.failed(failure);
            });
  }

  /** Sends a short text. Only a named producer may send an equal event again. */
  public CompletableFuture<Result<Receipt>> produce(
      String client, Producer producer, AppRecord event) {
    return produce(
        client, producer, event.key().topic(), NewRecord.of(event.key().name(), event.value()));
  }

  /** Sends a record of any size and content. */
  public CompletableFuture<Result<Receipt>> produce(
      String client, Producer producer, String topic, NewRecord record) {
    AppRecord event = eventOf(topic, record);
    return record(
        client,
        () -> producer.send(topic, record),
        (call, receipt) -> {
          receipt.flatMap(Receipt::id).ifPresent(id -> operationLog.noteReceipt(call, event, id));
          return new Produce(call, event);
        });
  }

  /** Records one request that carries these records in order, as over HTTP. */
  public <T> CompletableFuture<Result<T>> produceAll(
      String client,
      String topic,
      List<NewRecord> records,
      Supplier<CompletableFuture<T>> request) {
    List<AppRecord> events = records.stream().map(record -> eventOf(topic, record)).toList();
    return recordAll(
        client,
        request,
        (call, done) -> events.stream().<Operation>map(event -> new Produce(call, event)).toList());
  }

  /** Records a call that creates or alters a topic, so that retention is not taken for loss. */
  public <T> CompletableFuture<Result<T>> retain(
      String topic, TopicSettings settings, Supplier<CompletableFuture<T>> request) {
    return record(
        "operator",
        request,
        (call, done) ->
            new Retain(call, topic, settings.retentionMillis(), settings.retentionBytes()));
  }

  /** Records all that a topic held, read from its start once every fault had healed. */
  public void audit(List<ReadRecord> records) {
    add(new Audit(moment("auditor"), eventsOf(records)));
  }

  /** Describes a group, and gives its committed cursor as a place from which to read. */
  public CompletableFuture<Result<RecordedStart>> describe(
      String client, ClusterAdmin admin, String group) {
    long invoked = now();
    return record(
            client,
            () -> admin.describeGroup(group),
            (call, status) ->
                new Ask(
                    call,
                    group,
                    status
                        .map(told -> standing(told.description(), told.coordinator()))
                        .orElse(null)))
        .thenApply(
            result ->
                result.map(
                    status ->
                        new RecordedStart(
                            Start.from(status.committed()),
                            new ReadStart.Committed(
                                new CallRecord(client, host, invoked, now(), null),
                                group,
                                status.description().token().generation()))));
  }

  public List<AppRecord> eventsOf(List<ReadRecord> records) {
    List<AppRecord> events = new ArrayList<>(records.size());
    for (ReadRecord read : records) {
      AppRecord event =
          eventOf(read.topic(), new NewRecord(read.key(), read.value(), read.headers()));
      identify(event, read.id().toString(), read.timestampMillis());
      events.add(event);
    }
    return events;
  }

  /** Notes the id and the timestamp with which a record was delivered. */
  public void identify(AppRecord event, String id, long timestampMillis) {
    if (operationLog.isNews(event, id, timestampMillis)) {
      add(new Identify(moment("reader"), event, id, timestampMillis));
    }
  }

  /** The timestamp of any record that has been delivered. */
  public OptionalLong anyTimestamp(RandomGenerator random) {
    return operationLog.anyTimestamp(random);
  }

  /** A record as the history names it, whether it is sent or read. */
  public AppRecord eventOf(String topic, NewRecord record) {
    return operationLog.oneCopyOf(Fingerprints.of(topic, record));
  }

  static Standing standing(Assignment assignment) {
    List<OwnedKeys> holdings =
        assignment.topics().stream().map(Assignment.TopicAssignment::ownedKeys).toList();
    return new Standing(
        assignment.token(),
        null,
        holdings.isEmpty() ? List.of() : List.of(new Member(assignment.member(), holdings)));
  }

  public static Standing standing(GroupDescription group) {
    return standing(group, group.coordinatorName());
  }

  /** The disk is recorded too, since two disks of one broker are two coordinators. */
  private static Standing standing(GroupDescription group, BrokerId named) {
    return new Standing(group.token(), named + "@" + group.coordinator(), group.members());
  }

  private static Failure failureOf(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause instanceof KeelException keel) {
      return Failure.of(keel);
    }
    throw new CompletionException(cause);
  }
}
