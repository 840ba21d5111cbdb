package dev.keel.lab.checker.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.CursorRef;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Audit;
import dev.keel.lab.checker.Operation.Commit;
import dev.keel.lab.checker.Operation.Delete;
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
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.TopicName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryFileTest {
  private static final CallRecord OK = new CallRecord("ann", "left", 1, 2, null);
  private static final CallRecord LOST =
      new CallRecord("bob", 3, 4, Failure.unknown(ErrorCode.MINORITY, "Eh."));
  private static final AppRecord EVENT =
      new AppRecord(new TopicKey("arrivals", "ship\n7"), "\"docked\"");
  private static final FencingToken TOKEN = new FencingToken(new Term(5), new Generation(6));
  private static final CursorRef MARK = new CursorRef("ann", 7, 8);

  @TempDir Path directory;

  @Test
  void everyKindOfOperationIsReadAsItWasWritten() throws IOException {
    KeySet half = KeySet.of(KeyRange.ALL.halves().getLast());
    OwnedKeys holding = new OwnedKeys(new TopicName("arrivals"), StepFunction.ZERO, half);
    Member member = new Member(new MemberId(new Generation(1), -9), List.of(holding));
    List<Operation> operations =
        List.of(
            new Produce(LOST, EVENT),
            new Identify(OK, EVENT, "id", 9),
            new Open(OK, "arrivals", new ReadStart.Earliest()),
            new Open(OK, "arrivals", new ReadStart.Latest()),
            new Open(OK, "arrivals", new ReadStart.Saved(MARK)),
            new Open(OK, "arrivals", new ReadStart.Committed(LOST, "billing", TOKEN.generation())),
            new Read(OK, List.of(EVENT, EVENT)),
            new Skip(OK),
            new Finish(OK),
            new Audit(OK, List.of()),
            new Join(OK, "billing", List.of("arrivals", "departures")),
            new Join(OK, "billing", List.of("arrivals"), new ReadStart.Time(9)),
            new Ask(LOST, "billing", null),
            new Ask(OK, "billing", new Standing(TOKEN, "b1", List.of(member))),
            new Fetch(OK, "billing", TOKEN, TOKEN.generation(), List.of(EVENT)),
            new Fetch(OK, "billing", null, TOKEN.generation(), List.of()),
            new Linger(OK, "billing", TOKEN, List.of(EVENT)),
            new Commit(OK, "billing", TOKEN, MARK),
            new Commit(OK, "billing", null, MARK),
            new Operation.Carry(OK, MARK),
            new Leave(OK, "billing"),
            new Operation.DeleteGroup(OK, "billing"),
            new Reshape(OK, "arrivals"),
            new Retain(OK, "arrivals", 1000, 4096),
            new Delete(OK, "arrivals"),
            new Serving(OK, List.of("b1", "b2")),
            new Pinned(OK),
            new Hasty(OK, 50),
            new Fault(OK, FaultEffect.CUT_OFF, List.of("b1", "left")),
            new Partition(OK, List.of(List.of("b1", "left"), List.of("b2"))),
            new Unadmitted(OK, "b1"),
            new Healed(OK, List.of("billing")));
    Path file = directory.resolve("history.jsonl");

    HistoryFile.write(new History(operations), file);

    assertThat(HistoryFile.read(file).operations()).isEqualTo(operations);
    assertThat(Stream.of(Operation.class.getDeclaredClasses()).filter(Class::isRecord))
        .filteredOn(Operation.class::isAssignableFrom)
        .allMatch(kind -> operations.stream().anyMatch(kind::isInstance));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "op": "skip"                           | Line 2
          "op": "jump"}                          | "op" must be
          "op": "skip", "outcome": "fine"}       | "outcome" must be
          "op": "produce", "record": ["a", "b"]} | "record" must be
          "op": "leave", "group": 7}             | "group" must be
          "op": "skip"} {"op": "skip"}           | Line 2
          """)
  void aLineThatMakesNoSenseIsNamed(String rest, String complaint) throws IOException {
    String line = "\n{\"client\": \"ann\", \"invoked\": 1, \"returned\": 2, " + rest;
    Path file = Files.writeString(directory.resolve("bad.jsonl"), line);

    assertThatThrownBy(() -> HistoryFile.read(file))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("Line 2")
        .hasMessageContaining(complaint);
  }
}
