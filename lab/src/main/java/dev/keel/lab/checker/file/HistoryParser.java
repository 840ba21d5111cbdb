package dev.keel.lab.checker.file;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.CursorRef;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Audit;
import dev.keel.lab.checker.Operation.Carry;
import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.Delete;
import dev.keel.lab.checker.Operation.DeleteGroup;
import dev.keel.lab.checker.Operation.Fault;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.Finish;
import dev.keel.lab.checker.Operation.Hasty;
import dev.keel.lab.checker.Operation.Healed;
import dev.keel.lab.checker.Operation.Identify;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Leave;
import dev.keel.lab.checker.Operation.Linger;
import dev.keel.lab.checker.Operation.Open;
import dev.keel.lab.checker.Operation.Partition;
import dev.keel.lab.checker.Operation.Pinned;
import dev.keel.lab.checker.Operation.Produce;
import dev.keel.lab.checker.Operation.Read;
import dev.keel.lab.checker.Operation.Reshape;
import dev.keel.lab.checker.Operation.Retain;
import dev.keel.lab.checker.Operation.Serving;
import dev.keel.lab.checker.Operation.Skip;
import dev.keel.lab.checker.Operation.Standing;
import dev.keel.lab.checker.Operation.Unadmitted;
import dev.keel.lab.checker.ReadStart;
import dev.keel.lab.checker.TopicKey;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns lines into operations. What many lines repeat is kept once. */
final class HistoryParser {
  private final Map<Object, Object> known = new HashMap<>();

  Operation parse(JsonNode json) {
    HistoryLine line = new HistoryLine(json);
    CallRecord call = call(line);
    return switch (line.text("op")) {
      case "produce" -> new Produce(call, event(json.path("record")));
      case "identify" ->
          new Identify(call, event(json.path("record")), line.text("id"), line.number("timestamp"));
      case "open" -> new Open(call, line.text("topic"), beginning(line));
      case "read" -> new Read(call, events(line));
      case "skip" -> new Skip(call);
      case "finish" -> new Finish(call);
      case "audit" -> new Audit(call, events(line));
      case "join" ->
          new Join(
              call,
              group(line),
              line.list("topics", JsonNode::asText),
              line.has("from") ? beginning(line) : new ReadStart.Earliest());
      case "deletegroup" -> new DeleteGroup(call, group(line));
      case "ask" -> new Ask(call, group(line), line.has("term") ? standing(line) : null);
      case "fetch" -> new Fetch(call, group(line), carried(line), generation(line), events(line));
      case "linger" -> new Linger(call, group(line), token(line), events(line));
      case "commit" -> new Commit(call, group(line), carried(line), cursor(line));
      case "carry" -> new Carry(call, cursor(line));
      case "leave" -> new Leave(call, group(line));
      case "reshape" -> new Reshape(call, line.text("topic"));
      case "retain" ->
          new Retain(
              call, line.text("topic"), line.number("retentionMs"), line.number("retentionBytes"));
      case "delete" -> new Delete(call, line.text("topic"));
      case "serving" -> new Serving(call, line.list("brokers", JsonNode::asText));
      case "pinned" -> new Pinned(call);
      case "hasty" -> new Hasty(call, line.number("timeoutMs"));
      case "fault" ->
          new Fault(
              call, line.choice("harm", FaultEffect.class), line.list("victims", JsonNode::asText));
      case "partition" ->
          new Partition(call, line.list("sides", side -> HistoryLine.each(side, JsonNode::asText)));
      case "unadmitted" -> new Unadmitted(call, line.text("broker"));
      case "healed" -> new Healed(call, line.list("groups", JsonNode::asText));
      default -> throw HistoryLine.wrong("op", "one of those in docs/checking.md");
    };
  }

  private CallRecord call(HistoryLine line) {
    if (line.number("returned") < line.number("invoked")) {
      throw HistoryLine.wrong("returned", "no less than \"invoked\"");
    }
    return new CallRecord(
        once(line.text("client")),
        once(line.text("host", CallRecord.ANYWHERE)),
        line.number("invoked"),
        line.number("returned"),
        line.text("outcome", "ok").equals("ok") ? null : once(failure(line)));
  }

  private static Failure failure(HistoryLine line) {
    ErrorCode code =
        line.has("code") ? line.choice("code", ErrorCode.class) : ErrorCode.UNAVAILABLE;
    return new Failure(code, line.choice("outcome", Outcome.class), line.text("detail", ""), null);
  }

  private ReadStart beginning(HistoryLine line) {
    return switch (line.text("from")) {
      case "earliest" -> new ReadStart.Earliest();
      case "latest" -> new ReadStart.Latest();
      case "time" -> new ReadStart.Time(line.number("timestamp"));
      case "saved" -> new ReadStart.Saved(cursor(line));
      case "committed" ->
          new ReadStart.Committed(call(line.object("query")), group(line), generation(line));
      default -> throw HistoryLine.wrong("from", "earliest, latest, time, saved or committed");
    };
  }

  private Standing standing(HistoryLine line) {
    HistoryLine members = line.object("members");
    return once(
        new Standing(
            token(line),
            line.has("coordinator") ? line.text("coordinator") : null,
            members.fields().stream().map(id -> member(id, members.object(id))).toList()));
  }

  private static Member member(String id, HistoryLine holdings) {
    return new Member(
        MemberId.parse(id),
        holdings.fields().stream().map(topic -> holding(topic, holdings.object(topic))).toList());
  }

  private static OwnedKeys holding(String topic, HistoryLine held) {
    return new OwnedKeys(
        new TopicName(topic), keys(held, "keys").membership(), keys(held, "revoking"));
  }

  private static KeySet keys(HistoryLine held, String field) {
    StepFunction.Builder keys = new StepFunction.Builder();
    held.list(field, Function.identity())
        .forEach(span -> keys.add(span.path(0).asLong(), span.path(1).asLong(), 0));
    return new KeySet(keys.build());
  }

  private CursorRef cursor(HistoryLine line) {
    HistoryLine cursor = line.object("cursor");
    return new CursorRef(
        once(cursor.text("client")), (int) cursor.number("received"), cursor.number("issued"));
  }

  private @Nullable FencingToken carried(HistoryLine line) {
    return line.has("term") ? token(line) : null;
  }

  private FencingToken token(HistoryLine line) {
    return once(new FencingToken(new Term(line.number("term")), generation(line)));
  }

  private Generation generation(HistoryLine line) {
    return once(new Generation(line.number("generation")));
  }

  private String group(HistoryLine line) {
    return once(line.text("group"));
  }

  private List<AppRecord> events(HistoryLine line) {
    return line.has("records") ? line.list("records", this::event) : List.of();
  }

  private AppRecord event(JsonNode record) {
    if (!record.isArray() || record.size() != 3) {
      throw HistoryLine.wrong("record", "a topic, a key and a value");
    }
    TopicKey key = once(new TopicKey(record.get(0).asText(), record.get(1).asText()));
    return once(new AppRecord(key, record.get(2).asText()));
  }

  @SuppressWarnings("unchecked") // Equal values are of one class.
  private <T> T once(T value) {
    return (T) known.computeIfAbsent(value, Function.identity());
  }
}
