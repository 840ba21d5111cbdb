package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.terminal.Deadline;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A frame is decoded on the data loop before its sender's token is looked at. */
@Timeout(300)
@Attack
class CollidingKeysAttackIT {
  private static final int TOPICS = 200_000;
  private static final String RECORD = "{'records': [{'key': 'k', 'value': 'after'}]}";

  @ParameterizedTest(name = "the ids have one hash code: {0}")
  @ValueSource(booleans = {false, true})
  void oneFrameFromAStrangerDoesNotStopTheCluster(boolean colliding) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try (TokenCluster cluster = new TokenCluster()) {
      String topic = cluster.createTopic("arrivals");
      cluster.operator().publish(topic, "before");

      Address http = Address.parse(cluster.http());
      for (int broker = 0; broker < 3; broker++) {
        sockets.add(new Socket(http.host(), http.port() - 1 + 2 * broker));
        sendWithoutToken(sockets.getLast(), cursorOfManyTopics(colliding));
      }
      Thread.sleep(Duration.ofSeconds(2));

      String publish = "POST /v1/topics/" + topic + "/records";
      assertThat(
              Deadline.after(Duration.ofMinutes(1))
                  .await(() -> cluster.operator().codeOf(publish, RECORD) == null))
          .as("a record is acknowledged within a minute")
          .isTrue();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** The gateway's one thread decodes a cursor with the same codec. */
  @ParameterizedTest(name = "the ids have one hash code: {0}")
  @ValueSource(booleans = {false, true})
  void oneCursorFromAMemberDoesNotStopTheGateway(boolean colliding) throws Exception {
    try (TokenCluster cluster = new TokenCluster()) {
      HttpCaller member = cluster.as(cluster.issue("consume:group:mine").secret());
      String commit = "POST /v1/groups/mine/members/1-0000000000000001/commit";
      String body =
          "{'term': 1, 'generation': 1, 'cursor': '" + cursorOfManyTopics(colliding) + "'}";
      var unused = CompletableFuture.runAsync(() -> member.send(commit, body));
      Thread.sleep(Duration.ofSeconds(2));

      assertThat(CompletableFuture.supplyAsync(() -> cluster.as(null).ok("GET /health/live", "")))
          .as("the probe of liveness")
          .succeedsWithin(Duration.ofSeconds(30));
    }
  }

  /** The hash code of a long is its two halves, one exclusive-or the other. */
  private static DecodedCursor cursorOfManyTopics(boolean colliding) {
    Map<TopicId, StepFunction> positions = new TreeMap<>(Comparator.comparingLong(TopicId::value));
    for (long i = 1; i <= TOPICS; i++) {
      positions.put(new TopicId(i << 32 | (colliding ? i : 0)), StepFunction.ZERO);
    }
    return new DecodedCursor(positions, null);
  }

  private static void sendWithoutToken(Socket socket, DecodedCursor cursor) throws IOException {
    var out = new DataOutputStream(socket.getOutputStream());
    out.write(new byte[] {'K', 'E', 'E', 'L', 3, 2});
    var call = new Frame.Call(1, new GroupRequest.CheckCoverage(new GroupName("any"), cursor));
    for (Frame frame : List.of(new Frame.Hello(null, null), call)) {
      Bytes bytes = Frame.CODEC.encode(frame);
      out.writeInt(bytes.length());
      out.write(bytes.array(), bytes.offset(), bytes.length());
    }
  }
}
