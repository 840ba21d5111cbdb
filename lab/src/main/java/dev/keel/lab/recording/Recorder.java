package dev.keel.lab.recording;

import dev.keel.client.admin.Admin;
import dev.keel.client.admin.GroupStatus;
import dev.keel.client.produce.Producer;
import dev.keel.client.read.ReadRecord;
import dev.keel.lab.history.Beginning;
import dev.keel.lab.history.Call;
import dev.keel.lab.history.Event;
import dev.keel.lab.history.History;
import dev.keel.lab.history.Key;
import dev.keel.lab.history.Operation;
import dev.keel.lab.history.Operation.Ask;
import dev.keel.lab.history.Operation.Produce;
import dev.keel.lab.history.Operation.Standing;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.Holding;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.KeelException;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Collects the operations of a run. Any thread may use it. */
public final class Recorder {
  private final LongSupplier clock;
  private final List<Operation> operations = new ArrayList<>();
  private final Map<Event, Event> sent = new ConcurrentHashMap<>();
  private long last = Long.MIN_VALUE;

  public Recorder(LongSupplier clock) {
    this.clock = clock;
  }

  /** The clock's time, but never the same twice, so that one moment's calls keep their order. */
  public synchronized long now() {
    last = Math.max(last + 1, clock.getAsLong());
    return last;
  }

  /** A call that takes no time, for what the tester itself has to say. */
  public Call moment(String client) {
    long now = now();
    return new Call(client, now, now, null);
  }

  public synchronized void add(Operation operation) {
    operations.add(operation);
  }

  public synchronized History history() {
    return new History(operations);
  }

  /**
   * Makes a call and records it. The future fails only for what is not one of Keel's failures.
   *
   * @param operation is given the answer, or nothing if the call failed
   */
  public <T> CompletableFuture<Result<T>> record(
      String client,
      Supplier<CompletableFuture<T>> request,
      BiFunction<Call, Optional<T>, Operation> operation) {
    long invoked = now();
    return request
        .get()
        .handle(
            (answer, thrown) -> {
              Failure failure = thrown == null ? null : failureOf(thrown);
              Call call = new Call(client, invoked, now(), failure);
              add(operation.apply(call, Optional.ofNullable(answer)));
              return failure == null ? Result.ok(answer) : Result.failed(failure);
            });
  }

  public CompletableFuture<Result<Done>> produce(String client, Producer producer, Event event) {
    sent.put(event, event);
    return record(
        client,
        () -> producer.send(event.key().topic(), event.key().name(), event.value()),
        (call, done) -> new Produce(call, event));
  }

  /** Describes a group, and gives its committed cursor as a place from which to read. */
  public CompletableFuture<Result<Place>> describe(String client, Admin admin, String group) {
    long invoked = now();
    return record(
            client,
            () -> admin.describeGroup(group),
            (call, status) -> new Ask(call, group, status.map(Recorder::standing).orElse(null)))
        .thenApply(
            result ->
                result.map(
                    status ->
                        new Place(
                            Start.from(status.committed()),
                            new Beginning.Committed(
                                new Call(client, invoked, now(), null),
                                group,
                                status.description().token().generation()))));
  }

  /** However often a record is read, the history holds one copy of it. */
  List<Event> eventsOf(List<ReadRecord> records) {
    return records.stream()
        .map(read -> new Event(new Key(read.topic(), read.key().toUtf8()), read.value().toUtf8()))
        .map(event -> sent.getOrDefault(event, event))
        .toList();
  }

  static Standing standing(Assignment assignment) {
    List<Holding> holdings = assignment.shares().stream().map(Assignment.Share::holding).toList();
    return new Standing(
        assignment.token(), null, List.of(new Member(assignment.member(), holdings)));
  }

  private static Standing standing(GroupStatus status) {
    GroupDescription group = status.description();
    return new Standing(group.token(), status.coordinator().value(), group.members());
  }

  private static Failure failureOf(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause instanceof KeelException keel) {
      return keel.failure();
    }
    throw new CompletionException(cause);
  }
}
