package dev.keel.lab.history.file;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.lab.history.Beginning;
import dev.keel.lab.history.Call;
import dev.keel.lab.history.Event;
import dev.keel.lab.history.Harm;
import dev.keel.lab.history.Key;
import dev.keel.lab.history.Mark;
import dev.keel.lab.history.Operation;
import dev.keel.lab.history.Operation.Ask;
import dev.keel.lab.history.Operation.Audit;
import dev.keel.lab.history.Operation.Carry;
import dev.keel.lab.history.Operation.Commit;
import dev.keel.lab.history.Operation.Delete;
import dev.keel.lab.history.Operation.DeleteGroup;
import dev.keel.lab.history.Operation.Fault;
import dev.keel.lab.history.Operation.Fetch;
import dev.keel.lab.history.Operation.Finish;
import dev.keel.lab.history.Operation.Hasty;
import dev.keel.lab.history.Operation.Healed;
import dev.keel.lab.history.Operation.Identify;
import dev.keel.lab.history.Operation.Join;
import dev.keel.lab.history.Operation.Leave;
import dev.keel.lab.history.Operation.Linger;
import dev.keel.lab.history.Operation.Open;
import dev.keel.lab.history.Operation.Partition;
import dev.keel.lab.history.Operation.Pinned;
import dev.keel.lab.history.Operation.Produce;
import dev.keel.lab.history.Operation.Read;
import dev.keel.lab.history.Operation.Reshape;
import dev.keel.lab.history.Operation.Retain;
import dev.keel.lab.history.Operation.Serving;
import dev.keel.lab.history.Operation.Skip;
import dev.keel.lab.history.Operation.Standing;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.topic.TopicName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns lines into operations. What many lines repeat is kept once. */
final class Parser {
  private final Map<Object, Object> known = new HashMap<>();

  Operation parse(JsonNode json) {
    Line line = new Line(json);
    Call call = call(line);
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
              line.has("from") ? beginning(line) : new Beginning.Earliest());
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
          new Fault(call, line.choice("harm", Harm.class), line.list("victims", JsonNode::asText));
      case "partition" ->
          new Partition(call, line.list("sides", side -> Line.each(side, JsonNode::asText)));
      case "healed" -> new Healed(call, line.list("groups", JsonNode::asText));
      default -> throw Line.wrong("op", "one of those in docs/checking.md");
    };
  }

  private Call call(Line line) {
    if (line.number("returned") < line.number("invoked")) {
      throw Line.wrong("returned", "no less than \"invoked\"");
    }
    return new Call(
        once(line.text("client")),
        once(line.text("host", Call.ANYWHERE)),
        line.number("invoked"),
        line.number("returned"),
        line.text("outcome", "ok").equals("ok") ? null : once(failure(line)));
  }

  private static Failure failure(Line line) {
    ErrorCode code =
        line.has("code") ? line.choice("code", ErrorCode.class) : ErrorCode.UNAVAILABLE;
    return new Failure(code, line.choice("outcome", Outcome.class), line.text("detail", ""), null);
  }

  private Beginning beginning(Line line) {
    return switch (line.text("from")) {
      case "earliest" -> new Beginning.Earliest();
      case "latest" -> new Beginning.Latest();
      case "time" -> new Beginning.Time(line.number("timestamp"));
      case "saved" -> new Beginning.Saved(cursor(line));
      case "committed" ->
          new Beginning.Committed(call(line.object("query")), group(line), generation(line));
      default -> throw Line.wrong("from", "earliest, latest, time, saved or committed");
    };
  }

  private Standing standing(Line line) {
    Line members = line.object("members");
    return once(
        new Standing(
            token(line),
            line.has("coordinator") ? line.text("coordinator") : null,
            members.fields().stream().map(id -> member(id, members.object(id))).toList()));
  }

  private static Member member(String id, Line holdings) {
    return new Member(
        MemberId.parse(id),
        holdings.fields().stream().map(topic -> holding(topic, holdings.object(topic))).toList());
  }

  private static OwnedKeys holding(String topic, Line held) {
    return new OwnedKeys(
        new TopicName(topic), keys(held, "keys").membership(), keys(held, "revoking"));
  }

  private static KeySet keys(Line held, String field) {
    StepFunction.Builder keys = new StepFunction.Builder();
    held.list(field, Function.identity())
        .forEach(span -> keys.add(span.path(0).asLong(), span.path(1).asLong(), 0));
    return new KeySet(keys.build());
  }

  private Mark cursor(Line line) {
    Line cursor = line.object("cursor");
    return new Mark(
        once(cursor.text("client")), (int) cursor.number("received"), cursor.number("issued"));
  }

  private @Nullable FencingToken carried(Line line) {
    return line.has("term") ? token(line) : null;
  }

  private FencingToken token(Line line) {
    return once(new FencingToken(new Term(line.number("term")), generation(line)));
  }

  private Generation generation(Line line) {
    return once(new Generation(line.number("generation")));
  }

  private String group(Line line) {
    return once(line.text("group"));
  }

  private List<Event> events(Line line) {
    return line.has("records") ? line.list("records", this::event) : List.of();
  }

  private Event event(JsonNode record) {
    if (!record.isArray() || record.size() != 3) {
      throw Line.wrong("record", "a topic, a key and a value");
    }
    Key key = once(new Key(record.get(0).asText(), record.get(1).asText()));
    return once(new Event(key, record.get(2).asText()));
  }

  @SuppressWarnings("unchecked") // Equal values are of one class.
  private <T> T once(T value) {
    return (T) known.computeIfAbsent(value, Function.identity());
  }
}
