package dev.keel.lab.cluster.process.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** Sends the pinned requests of one of Kafka's producers, byte for byte. */
record KafkaReplay(ReleasedCluster cluster) {
  /** Tries each listener, as a producer does until it finds its leader. */
  void produce(JsonNode request) {
    cluster.await(
        "a listener acknowledges the batch",
        () ->
            IntStream.range(0, ReleasedCluster.BROKERS.size())
                .anyMatch(broker -> Unchecked.get(() -> isAcknowledged(broker, request))));
  }

  private boolean isAcknowledged(int broker, JsonNode request) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.kafkaPort(broker))) {
      socket.setSoTimeout((int) TestProcess.PATIENCE.toMillis());
      for (JsonNode step : cluster.expected("kafka").get("signIn")) {
        assertThat(ask(socket, step.binaryValue())).isEqualTo(Errors.NONE);
      }
      Errors error = ask(socket, request.binaryValue());
      if (!(error.exception() instanceof RetriableException)) {
        error.maybeThrow();
      }
      return error == Errors.NONE;
    }
  }

  private static Errors ask(Socket socket, byte[] frame) throws IOException {
    socket.getOutputStream().write(frame);
    RequestHeader header = RequestHeader.parse(ByteBuffer.wrap(frame).position(Integer.BYTES));
    var input = new DataInputStream(socket.getInputStream());
    ByteBuffer answer = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    return AbstractResponse.parseResponse(answer, header).errorCounts().keySet().iterator().next();
  }
}
