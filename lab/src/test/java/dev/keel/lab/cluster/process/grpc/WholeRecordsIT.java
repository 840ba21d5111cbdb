package dev.keel.lab.cluster.process.grpc;

import static dev.keel.lab.cluster.process.grpc.GrpcCaller.failureOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.TextFormat;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import java.util.List;
import keel.v1.NewRecord;
import keel.v1.ProduceRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record stays as it was sent, through HTTP, gRPC and the command line. */
@Timeout(300)
class WholeRecordsIT {
  @AutoClose private static final DevClusterFixture CLUSTER = DevClusterFixture.start();
  private static final HttpScript HTTP = new HttpScript(CLUSTER.brokers());
  private static final List<String> RECORDS =
      """
      {"key":"k","value":"","headers":{},"tombstone":true,"eventTime":0}
      {"key":"k","value":"","headers":{}}
      {"key":"k","valueBase64":"/w==","headers":{},"eventTime":-9223372036854775808}
      {"key":"k","value":"v","headers":{"hop":"b","":""},"headerList":[{"name":"hop","value":"a"},\
      {"name":"trace","valueBase64":"AAAK9w=="},{"name":"hop","value":"b"},{"name":"null"},\
      {"name":"","value":""}],"eventTime":1500000000000}
      {"key":"k","value":"v","headers":{"a":"b"},"headerList":[{"name":"a","value":"b"}]}
      """
          .lines()
          .toList();

  @AutoClose private final GrpcCaller grpc = new GrpcCaller(CLUSTER.grpc(0));

  @BeforeAll
  static void publishOverHttp() {
    HTTP.ask("POST " + HTTP.topic("source", 1) + "/records", "{\"records\": " + RECORDS + "}").ok();
  }

  @Test
  void aCopyThroughGrpcLosesNothing() throws Exception {
    grpc.createTopic("by-grpc");
    var request = ProduceRequest.newBuilder().setTopic("by-grpc");
    for (var read : grpc.read("source", "", RECORDS.size()).getRecordsList()) {
      var copy =
          NewRecord.newBuilder()
              .setKey(read.getKey())
              .setValue(read.getValue())
              .putAllHeaders(read.getHeadersMap())
              .addAllHeaderList(read.getHeaderListList())
              .setTombstone(read.getTombstone());
      request.addRecords(read.hasEventTime() ? copy.setEventTime(read.getEventTime()) : copy);
    }

    grpc.produce(request.build());

    assertThat(read("by-grpc")).isEqualTo(RECORDS);
  }

  @Test
  void aCopyThroughTheCommandLineLosesNothingThoughItWasSavedOnWindows() {
    HTTP.topic("by-command", 1);
    List<String> lines =
        CLUSTER.keel("consume", "source", "--json", "--max", "" + RECORDS.size()).lines();

    assertThat(produce("by-command", "\uFEFF" + String.join("\r\n", lines) + "\r\n\r\n").lines())
        .containsExactly("Stored 5 records.");
    assertThat(produce("by-command", "\nk\tv\n").sentence(1)).contains("not valid JSON", "line 2");
    assertThat(read("by-command")).isEqualTo(RECORDS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          value                     | "value": null
          tombstone                 | "value": "v", "tombstone": true
          tombstone                 | "tombstone": "true"
          eventTime                 | "value": "", "eventTime": 1.5
          eventTime                 | "value": "", "eventTime": 9223372036854775808
          headerList                | "value": "", "headerList": {}
          headerList[0].name        | "value": "", "headerList": [{"value": "v"}]
          headerList[0].valueBase64 | "value": "", "headerList": [{"name": "a", "valueBase64": "?"}]
          headers                   | "value": "", "headerList": [{"name": "a"}], "headers": {"b": ""}
          """)
  void httpRefusesADoubtfulFieldByItsName(String field, String fields) {
    HttpScript.Answer answer =
        HTTP.ask(
            "POST /v1/topics/source/records", "{\"records\": [{\"key\": \"\", " + fields + "}]}");

    assertThat(answer.problem()).isEqualTo("400 BAD_REQUEST refused");
    assertThat(answer.body().get("detail").asText()).startsWith("'records[0]." + field + "'");
    assertThat(read("source")).isEqualTo(RECORDS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"tombstone: true value: 'v'", "headers {key: 'a'} header_list {name: 'b'}"})
  void grpcRefusesARecordThatContradictsItself(String fields) throws Exception {
    var request =
        TextFormat.parse("topic: 'source' records {" + fields + "}", ProduceRequest.class);

    assertThat(failureOf(() -> grpc.produce(request)))
        .isEqualTo("INVALID_ARGUMENT BAD_REQUEST refused");
  }

  private static CommandResult produce(String topic, String input) {
    return CLUSTER
        .sandbox()
        .keel("produce", topic, "--input", "json", "--server", CLUSTER.servers())
        .type(input.getBytes(UTF_8))
        .finish();
  }

  private static List<String> read(String topic) {
    return HTTP.readAll("/v1/topics/" + topic, "earliest").stream()
        .map(record -> ((ObjectNode) record).remove(List.of("topic", "id", "timestamp")).toString())
        .toList();
  }
}
