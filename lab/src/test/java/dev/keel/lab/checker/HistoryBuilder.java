package dev.keel.lab.checker;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Audit;
import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.Fault;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.Open;
import dev.keel.lab.checker.Operation.Produce;
import dev.keel.lab.checker.Operation.Read;
import dev.keel.lab.checker.Operation.Serving;
import dev.keel.lab.checker.Operation.Standing;
import dev.keel.lab.checker.Verdict.Violation;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A history written by hand, of one topic and one group. Each call ends before the next begins,
 * unless it was begun earlier on purpose. Records are written "a1 a2 b1": the letter is the key.
 * Each client has a host of its own name.
 */
final class HistoryBuilder {
  static final String TOPIC = "arrivals";
  static final String GROUP = "billing";
  static final Failure REFUSED = Failure.refused(ErrorCode.UNAVAILABLE, "No.");
  static final Failure UNKNOWN = Failure.unknown(ErrorCode.UNAVAILABLE, "Perhaps.");

  private final List<Operation> operations = new ArrayList<>();
  private final Map<String, Integer> received = new HashMap<>();
  private long time;

  static List<String> words(String text) {
    return Pattern.compile(" ").splitAsStream(text).filter(word -> !word.isEmpty()).toList();
  }

  static List<AppRecord> events(String values) {
    return words(values).stream()
        .map(value -> new AppRecord(new TopicKey(TOPIC, value.substring(0, 1)), value))
        .toList();
  }

  static FencingToken token(long term, long generation) {
    return new FencingToken(new Term(term), new Generation(generation));
  }

  static Member member(long id, KeyRange keys) {
    OwnedKeys holding =
        new OwnedKeys(new TopicName(TOPIC), StepFunction.over(keys, 1), KeySet.NONE);
    return new Member(new MemberId(new Generation(1), id), List.of(holding));
  }

  long now() {
    return ++time;
  }

  void pass(double seconds) {
    time += (long) (seconds * 1e9);
  }

  /** Begins the log of faults, and waits until the cluster has to have settled. */
  void serve(String brokers) {
    add(new Serving(ok("tester"), words(brokers)));
    pass(10);
  }

  /** Does a harm, which lasts while a part of the story is told. */
  void during(FaultEffect harm, String victims, Runnable part) {
    long began = now();
    part.run();
    add(new Fault(okSince(began, "tester"), harm, words(victims)));
  }

  CallRecord ok(String client) {
    return okSince(now(), client);
  }

  CallRecord okSince(long invoked, String client) {
    return new CallRecord(client, client, invoked, now(), null);
  }

  CallRecord failed(String client, Failure failure) {
    return new CallRecord(client, client, now(), now(), failure);
  }

  CallRecord refused(String client, ErrorCode code) {
    return failed(client, Failure.refused(code, "No."));
  }

  /** A call that is ok after a while. */
  CallRecord slow(String client, double seconds) {
    long invoked = now();
    pass(seconds);
    return okSince(invoked, client);
  }

  void add(Operation operation) {
    operations.add(operation);
  }

  void publish(String values) {
    events(values).forEach(event -> add(new Produce(ok("feed"), event)));
  }

  void produce(CallRecord call, String value) {
    add(new Produce(call, events(value).getFirst()));
  }

  CursorRef read(String reader, ReadStart beginning, String values) {
    add(new Open(ok(reader), TOPIC, beginning));
    return readOn(ok(reader), values);
  }

  CursorRef readOn(CallRecord call, String values) {
    add(new Read(call, events(values)));
    return cursorRef(call.client(), values);
  }

  /** A fetch through a library, which shows no term. */
  CursorRef poll(String member, long generation, String values) {
    add(new Fetch(ok(member), GROUP, null, new Generation(generation), events(values)));
    return cursorRef(member, values);
  }

  CursorRef fetch(CallRecord call, FencingToken token, String values) {
    add(new Fetch(call, GROUP, token, token.generation(), events(values)));
    return cursorRef(call.client(), values);
  }

  void commit(CursorRef cursor) {
    commit(ok(cursor.client()), cursor);
  }

  void commit(CallRecord call, CursorRef cursor) {
    add(new Commit(call, GROUP, null, cursor));
  }

  void answer(FencingToken token, @Nullable String coordinator, Member... members) {
    add(new Ask(ok("operator"), GROUP, new Standing(token, coordinator, List.of(members))));
  }

  /** Asks for the committed cursor, which turns out to stand just before these records. */
  void query(long generation, String values) {
    var committed = new ReadStart.Committed(ok("operator"), GROUP, new Generation(generation));
    read("reader-" + now(), committed, values);
  }

  Verdict audit(String values) {
    List<Operation> all = new ArrayList<>(operations);
    all.add(new Audit(ok("auditor"), events(values)));
    return new History(all).check();
  }

  /** The promises that are broken, if the audit finds these records. */
  List<Promise> broken(String values) {
    return audit(values).violations().stream().map(Violation::promise).distinct().toList();
  }

  private CursorRef cursorRef(String client, String values) {
    return new CursorRef(
        client, received.merge(client, events(values).size(), Integer::sum), now());
  }
}
