package dev.keel.lab.checker.recording;

import dev.keel.client.RecordId;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The operations of one run, on one clock. Any thread may use it. */
final class OperationLog {
  /** What to write for something that has begun, should it not end by itself. */
  interface Unfinished {
    List<Operation> between(long began, long ended);
  }

  private record Identity(String id, long timestampMillis) {}

  private record ReceiptedId(CallRecord call, AppRecord event, RecordId id) {}

  private final LongSupplier clock;
  private final List<Operation> operations = new ArrayList<>();
  private final Map<Long, Unfinished> unfinished = new LinkedHashMap<>();
  private final Map<AppRecord, AppRecord> events = new ConcurrentHashMap<>();
  private final Map<AppRecord, Identity> identities = new HashMap<>();
  private final List<ReceiptedId> receipts = new ArrayList<>();
  private final List<Long> timestamps = new ArrayList<>();
  private long last = Long.MIN_VALUE;
  private boolean concluded;

  OperationLog(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized long now() {
    last = Math.max(last + 1, clock.getAsLong());
    return last;
  }

  synchronized void add(Operation operation) {
    operations.add(operation);
  }

  /** Gives the time of the beginning, which also names it. */
  synchronized long begin(Unfinished fallback) {
    long began = now();
    if (!concluded) {
      unfinished.put(began, fallback);
    }
    return began;
  }

  synchronized void end(long began, List<Operation> outcome) {
    if (unfinished.remove(began) != null) {
      operations.addAll(outcome);
    }
  }

  synchronized List<Operation> operations() {
    List<Operation> all = new ArrayList<>(operations);
    long now = now();
    unfinished.forEach((began, fallback) -> all.addAll(fallback.between(began, now)));
    // A receipt has no timestamp, and is news only where it contradicts the readers.
    for (ReceiptedId receipt : receipts) {
      Identity read = identities.get(receipt.event());
      String id = receipt.id().toString();
      if (read != null && !read.id().equals(id)) {
        all.add(
            new Operation.Identify(receipt.call(), receipt.event(), id, read.timestampMillis()));
      }
    }
    return all;
  }

  /** Notes the id that a producer was given for its record. */
  synchronized void noteReceipt(CallRecord call, AppRecord event, RecordId id) {
    receipts.add(new ReceiptedId(call, event, id));
  }

  /** Ends what has begun as it stands, and takes no note of what begins later. */
  synchronized void conclude() {
    long now = now();
    unfinished.forEach((began, fallback) -> operations.addAll(fallback.between(began, now)));
    unfinished.clear();
    concluded = true;
  }

  /** Whether a record was not last delivered with this id and timestamp. */
  synchronized boolean isNews(AppRecord event, String id, long timestampMillis) {
    Identity identity = new Identity(id, timestampMillis);
    if (identity.equals(identities.put(event, identity))) {
      return false;
    }
    timestamps.add(timestampMillis);
    return true;
  }

  synchronized OptionalLong anyTimestamp(RandomGenerator random) {
    return timestamps.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(timestamps.get(random.nextInt(timestamps.size())));
  }

  /** However often a record is read, the history holds one copy of it. */
  AppRecord oneCopyOf(AppRecord event) {
    return events.computeIfAbsent(event, Function.identity());
  }
}
