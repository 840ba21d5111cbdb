package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.TopicRequest.MeasureActivity;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request is admitted by its own size, and may then make a call for each range of its topic. */
@Timeout(400)
@Attack
class FanOutAttackIT {
  private static final int REQUESTS = 20_000;
  private static final Duration FLOOD = Duration.ofMinutes(1);

  @ParameterizedTest(name = "{0} ranges")
  @ValueSource(ints = {1, 1024})
  void aTokenThatOnlyDescribesDoesNotLockOthersOut(int ranges) {
    try (TokenCluster cluster = new TokenCluster()) {
      cluster.operator().ok("PUT /v1/topics/wide", "{'minRanges': " + ranges + "}");
      cluster.createTopic("theirs");
      String secret = cluster.issue("describe:topic:wide").secret();
      Address http = Address.parse(cluster.http());
      long endNanos = System.nanoTime() + FLOOD.toNanos();
      for (int broker = 0; broker < 3; broker++) {
        Address address = new Address(http.host(), http.port() - 1 + 2 * broker);
        Thread.ofPlatform().daemon().start(() -> flood(address, secret, endNanos));
      }

      Duration longest = longestWithoutAJoin(cluster, endNanos);

      assertThat(longest)
          .as("the longest time without a join of another tenant")
          .isLessThan(Duration.ofSeconds(15));
      assertThat(cluster.logs().lines().filter(line -> line.contains("OutOfMemoryError")))
          .isEmpty();
    }
  }

  /** One connection at a time, which reads its answers until none has come for three seconds. */
  private static void flood(Address broker, String secret, long endNanos) {
    while (System.nanoTime() - endNanos < 0) {
      try (Socket socket = new Socket(broker.host(), broker.port())) {
        socket.setSoTimeout(3_000);
        var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        out.write(new byte[] {'K', 'E', 'E', 'L', 3, 2});
        send(out, new Frame.Hello(null, null, VersionRange.PROTOCOL, AccessSecret.parse(secret)));
        for (int id = 1; id <= REQUESTS; id++) {
          send(out, new Frame.Call(id, new MeasureActivity(new TopicName("wide"), 60_000)));
        }
        out.flush();
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException silentOrGone) {
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  private static Duration longestWithoutAJoin(TokenCluster cluster, long endNanos) {
    long joinedNanos = System.nanoTime();
    long longestNanos = 0;
    while (System.nanoTime() - endNanos < 0) {
      boolean joined =
          cluster.operator().codeOf("POST /v1/groups/billing/members", "{'topics': ['theirs']}")
              == null;
      longestNanos = Math.max(longestNanos, System.nanoTime() - joinedNanos);
      joinedNanos = joined ? System.nanoTime() : joinedNanos;
      LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
    }
    return Duration.ofNanos(longestNanos);
  }

  private static void send(DataOutputStream out, Frame frame) throws IOException {
    Bytes bytes = Frame.CODEC.encode(frame);
    out.writeInt(bytes.length());
    out.write(bytes.array(), bytes.offset(), bytes.length());
  }
}
