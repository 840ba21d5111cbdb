package dev.keel.lab.checker.file;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.CursorRef;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Carry;
import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.Delete;
import dev.keel.lab.checker.Operation.Fault;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.Hasty;
import dev.keel.lab.checker.Operation.Healed;
import dev.keel.lab.checker.Operation.Identify;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Linger;
import dev.keel.lab.checker.Operation.Open;
import dev.keel.lab.checker.Operation.Partition;
import dev.keel.lab.checker.Operation.Produce;
import dev.keel.lab.checker.Operation.Receiving;
import dev.keel.lab.checker.Operation.Reshape;
import dev.keel.lab.checker.Operation.Retain;
import dev.keel.lab.checker.Operation.Serving;
import dev.keel.lab.checker.Operation.Standing;
import dev.keel.lab.checker.Operation.Unadmitted;
import dev.keel.lab.checker.ReadStart;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Failure;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Turns an operation into its line. */
final class HistoryPrinter {
  private final ObjectNode line;

  private HistoryPrinter(ObjectNode line) {
    this.line = line;
  }

  static ObjectNode print(Operation operation) {
    ObjectNode line = JsonNodeFactory.instance.objectNode();
    line.put("op", word(operation.getClass().getSimpleName()));
    HistoryPrinter printer = new HistoryPrinter(line);
    printer.put(operation.call());
    if (operation instanceof InGroup inGroup) {
      line.put("group", inGroup.group());
    }
    printer.putDetails(operation);
    if (operation instanceof Receiving page) {
      printer.put(page.events());
    }
    return line;
  }

  private void putDetails(Operation operation) {
    switch (operation) {
      case Produce produce -> add(produce.event(), line.putArray("record"));
      case Identify told ->
          add(
              told.event(),
              line.put("id", told.id())
                  .put("timestamp", told.timestampMillis())
                  .putArray("record"));
      case Open open -> {
        line.put("topic", open.topic());
        put(open.beginning());
      }
      case Fetch fetch -> {
        put(fetch.token());
        line.put("generation", fetch.generation().value());
      }
      case Linger stream -> {
        line.put("group", stream.group());
        put(stream.token());
        put(stream.events());
      }
      case Commit commit -> {
        put(commit.token());
        put(commit.cursor());
      }
      case Carry carry -> put(carry.cursor());
      case Join join -> {
        join.topics().forEach(line.putArray("topics")::add);
        put(join.start());
      }
      case Ask ask -> put(ask.answer());
      case Reshape reshape -> line.put("topic", reshape.topic());
      case Retain retain ->
          line.put("topic", retain.topic())
              .put("retentionMs", retain.millis())
              .put("retentionBytes", retain.bytes());
      case Delete delete -> line.put("topic", delete.topic());
      case Serving serving -> serving.brokers().forEach(line.putArray("brokers")::add);
      case Hasty hasty -> line.put("timeoutMs", hasty.timeoutMillis());
      case Fault fault -> {
        line.put("harm", word(fault.harm().name()));
        fault.victims().forEach(line.putArray("victims")::add);
      }
      case Partition partition -> {
        ArrayNode sides = line.putArray("sides");
        partition.sides().forEach(side -> side.forEach(sides.addArray()::add));
      }
      case Unadmitted unadmitted -> line.put("broker", unadmitted.broker());
      case Healed healed -> healed.groups().forEach(line.putArray("groups")::add);
      default -> {}
    }
  }

  private void put(CallRecord call) {
    line.put("client", call.client());
    if (!call.host().equals(CallRecord.ANYWHERE)) {
      line.put("host", call.host());
    }
    line.put("invoked", call.invoked()).put("returned", call.returned());
    Failure failure = call.failure();
    if (failure != null) {
      line.put("outcome", word(failure.outcome().name()))
          .put("code", failure.code().name())
          .put("detail", failure.message());
    }
  }

  private void put(ReadStart beginning) {
    line.put("from", word(beginning.getClass().getSimpleName()));
    if (beginning instanceof ReadStart.Saved saved) {
      put(saved.cursor());
    } else if (beginning instanceof ReadStart.Time(long millis)) {
      line.put("timestamp", millis);
    } else if (beginning instanceof ReadStart.Committed committed) {
      line.put("group", committed.group()).put("generation", committed.generation().value());
      new HistoryPrinter(line.putObject("query")).put(committed.query());
    }
  }

  private void put(List<AppRecord> events) {
    ArrayNode records = line.putArray("records");
    events.forEach(event -> add(event, records.addArray()));
  }

  private void put(CursorRef cursor) {
    line.putObject("cursor")
        .put("client", cursor.client())
        .put("received", cursor.received())
        .put("issued", cursor.issued());
  }

  private void put(@Nullable FencingToken token) {
    if (token != null) {
      line.put("term", token.term().value()).put("generation", token.generation().value());
    }
  }

  private void put(@Nullable Standing answer) {
    if (answer == null) {
      return;
    }
    put(answer.token());
    if (answer.coordinator() != null) {
      line.put("coordinator", answer.coordinator());
    }
    ObjectNode members = line.putObject("members");
    for (Member member : answer.members()) {
      ObjectNode holdings = members.putObject(member.id().toString());
      for (OwnedKeys holding : member.ownedKeys()) {
        ObjectNode ofTopic = holdings.putObject(holding.topic().value());
        add(holding.keys(), ofTopic.putArray("keys"));
        add(holding.revoking(), ofTopic.putArray("revoking"));
      }
    }
  }

  private static void add(AppRecord event, ArrayNode record) {
    record.add(event.key().topic()).add(event.key().name()).add(event.value());
  }

  private static void add(KeySet keys, ArrayNode spans) {
    keys.membership().present().forEach(span -> spans.addArray().add(span.from()).add(span.to()));
  }

  private static String word(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
