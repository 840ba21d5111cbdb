package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ClientOptions;
import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.Frame;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers choose their ids, and each replica of a vnode keeps those in hash tables. */
@Timeout(600)
@Attack
class CollidingProducersAttackIT {
  private static final int PRODUCERS = 40_000;
  private static final int PER_CONNECTION = 1_000;

  @ParameterizedTest(name = "the ids have one hash code: {0}")
  @ValueSource(booleans = {false, true})
  void oneTopicsProducersDoNotStopAnotherTopicsGroup(boolean colliding) throws Exception {
    try (TokenCluster cluster = new TokenCluster()) {
      String mine = cluster.createTopic("mine");
      String theirs = cluster.createTopic("theirs");
      String secret = cluster.issue("produce:topic:" + mine).secret();
      AtomicBoolean over = new AtomicBoolean();
      AtomicLong lastAnswerNanos = new AtomicLong(System.nanoTime());
      AtomicLong longestGapNanos = new AtomicLong();
      Runnable noteAnswer =
          () -> {
            long now = System.nanoTime();
            longestGapNanos.accumulateAndGet(now - lastAnswerNanos.getAndSet(now), Math::max);
          };
      Thread victim =
          Thread.ofPlatform()
              .start(
                  () -> {
                    while (!over.get()) {
                      String join = "{'topics': ['" + theirs + "']}";
                      if (cluster.operator().codeOf("POST /v1/groups/billing/members", join)
                          == null) {
                        noteAnswer.run();
                      }
                      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
                    }
                  });

      int stored = produceAsManyProducers(cluster, mine, secret, colliding);
      over.set(true);
      victim.join();
      noteAnswer.run();

      assertThat(Duration.ofNanos(longestGapNanos.get()))
          .as("the longest time without a join, while %d producers sent a record each", stored)
          .isLessThan(Duration.ofSeconds(10));
    }
  }

  private static int produceAsManyProducers(
      TokenCluster cluster, String topic, String secret, boolean colliding) throws Exception {
    Address http = Address.parse(cluster.http());
    String server = new Address(http.host(), http.port() - 1).toString();
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    int stored = 0;
    try (var client =
        InternalClient.connect(server, ClientOptions.DEFAULT.withAccessToken(secret))) {
      var view = client.clusterAdmin().view().join();
      var producer = client.producer(ProducerOptions.DEFAULT.withTimeout(Duration.ofSeconds(10)));
      while (stored < PRODUCERS && System.nanoTime() - deadline < 0) {
        try {
          producer.send(topic, "k", "opens the segment").join();
          Segment segment = client.clusterAdmin().describeTopic(topic).join().ranges().getFirst();
          Address writer = view.addressOf(segment.placement().writer()).orElseThrow();
          stored += offer(writer, secret, segment, stored, colliding);
        } catch (CompletionException | IOException unanswered) {
          Thread.sleep(100);
        }
      }
    }
    return stored;
  }

  /** Gives how many were taken. The hash code of a long is its halves' exclusive or. */
  private static int offer(
      Address writer, String secret, Segment segment, int first, boolean colliding)
      throws IOException {
    RecordPacker packer = new RecordPacker(0);
    packer.add(NewRecord.of("k", ""));
    try (Socket socket = new Socket(writer.host(), writer.port())) {
      socket.setSoTimeout(10_000);
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      out.write(new byte[] {'K', 'E', 'E', 'L', 3, 2});
      send(out, new Frame.Hello(null, null, VersionRange.PROTOCOL, AccessSecret.parse(secret)));
      for (long i = first + 1L; i <= first + PER_CONNECTION; i++) {
        var id = new ProducerId(i << 32 | (colliding ? i : 0));
        send(
            out,
            new Frame.Call(i, new Produce(segment.id(), id, 0, new long[] {1}, packer.finish())));
      }
      out.flush();
      int taken = 0;
      for (int answers = 0; answers < PER_CONNECTION; ) {
        Frame frame = Frame.CODEC.decode(Bytes.wrap(in.readNBytes(in.readInt())));
        taken += frame instanceof Frame.Answer ? 1 : 0;
        answers += frame instanceof Frame.Answer || frame instanceof Frame.Refusal ? 1 : 0;
      }
      return taken;
    }
  }

  private static void send(DataOutputStream out, Frame frame) throws IOException {
    Bytes bytes = Frame.CODEC.encode(frame);
    out.writeInt(bytes.length());
    out.write(bytes.array(), bytes.offset(), bytes.length());
  }
}
