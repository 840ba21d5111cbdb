package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ClientOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest.Locate;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream keeps its request, whose signature is a slice of the frame that brought it. */
@Timeout(300)
@Attack
class PaddedSubscribeAttackIT {
  private static final int STREAMS = 400;

  @ParameterizedTest(name = "{0} bytes of padding")
  @ValueSource(ints = {0, 15 << 20})
  void aReadersStreamsDoNotEndTheBroker(int padding) throws Exception {
    try (TokenCluster cluster = new TokenCluster()) {
      String topic = cluster.createTopic("arrivals");
      String secret = cluster.issue("consume:topic:" + topic).secret();
      SegmentLocation location = locate(cluster, topic, secret);

      int opened = 0;
      try (Socket socket = greet(writerOf(cluster, location, secret), secret)) {
        for (; opened < STREAMS; opened++) {
          var subscribe =
              new Notice.Subscribe(
                  opened,
                  location.segment(),
                  StepFunction.ZERO,
                  location.end(),
                  null,
                  1024,
                  location.signature());
          send(socket, subscribe, padding);
          receive(socket);
        }
      } catch (IOException refusedOrGone) {
        Thread.sleep(Duration.ofSeconds(2));
      }

      assertThat(cluster.logs().lines().filter(line -> line.contains("OutOfMemoryError")))
          .as("after %d streams", opened)
          .isEmpty();
    }
  }

  /** Asks each broker, until it finds the leader of the topic's vnode. */
  private static SegmentLocation locate(TokenCluster cluster, String topic, String secret)
      throws IOException {
    var locate = new Locate(new TopicName(topic), null, StepFunction.ZERO, List.of());
    for (int attempt = 0; attempt < 30; attempt++) {
      try (Socket socket = greet(addressOf(cluster, attempt % 3), secret)) {
        send(socket, new Frame.Call(1, locate), 0);
        if (receive(socket) instanceof Frame.Answer answer) {
          return locate.replyCodec().decode(answer.reply()).locations().getFirst();
        }
      }
    }
    throw new AssertionError("No broker located the topic.");
  }

  private static Address writerOf(TokenCluster cluster, SegmentLocation location, String secret) {
    try (InternalClient client =
        InternalClient.connect(
            addressOf(cluster, 0).toString(), ClientOptions.DEFAULT.withAccessToken(secret))) {
      return client
          .clusterAdmin()
          .view()
          .join()
          .addressOf(location.sources().getFirst())
          .orElseThrow();
    }
  }

  private static Address addressOf(TokenCluster cluster, int broker) {
    Address http = Address.parse(cluster.http());
    return new Address(http.host(), http.port() - 1 + 2 * broker);
  }

  private static Socket greet(Address broker, String secret) throws IOException {
    Socket socket = new Socket(broker.host(), broker.port());
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write(new byte[] {'K', 'E', 'E', 'L', 3, 2});
    send(socket, new Frame.Hello(null, null, VersionRange.PROTOCOL, AccessSecret.parse(secret)), 0);
    receive(socket);
    return socket;
  }

  /** The padding is field 15, which no frame has, with its length as a varint of four bytes. */
  private static void send(Socket socket, Frame frame, int padding) throws IOException {
    Bytes bytes = Frame.CODEC.encode(frame);
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(bytes.length() + 5 + padding);
    out.write(bytes.array(), bytes.offset(), bytes.length());
    out.write(15 << 3 | 2);
    for (int shift = 0; shift < 28; shift += 7) {
      out.write((padding >>> shift & 0x7f) | (shift < 21 ? 0x80 : 0));
    }
    out.write(new byte[padding]);
  }

  private static Frame receive(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    Frame frame = Frame.CODEC.decode(Bytes.wrap(in.readNBytes(in.readInt())));
    return frame instanceof Frame.Hearing ? receive(socket) : frame;
  }
}
