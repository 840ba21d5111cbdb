package dev.keel.lab.benchmark;

import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import keel.v1.AdminGrpc;
import keel.v1.CommitRequest;
import keel.v1.ConsumeRequest;
import keel.v1.Delivery;
import keel.v1.JoinRequest;
import keel.v1.KeelGrpc;
import keel.v1.Member;
import keel.v1.NewRecord;
import keel.v1.ProduceRequest;
import keel.v1.Token;
import keel.v1.Topic;

/**
 * Measures one producer and one group member at once, through the generated Java stubs, with
 * records of 256 B. Its arguments are a broker's gRPC address and the number of records.
 */
public final class GrpcThroughput {
  private static final int RECORDS_PER_REQUEST = 1000;
  private static final int REQUESTS_IN_FLIGHT = 16;

  private final String name = "throughput-" + System.currentTimeMillis();
  private final ManagedChannel channel;
  private final int requests;

  private GrpcThroughput(ManagedChannel channel, int requests) {
    this.channel = channel;
    this.requests = requests;
  }

  public static void main(String[] arguments) throws Exception {
    ManagedChannel channel =
        Grpc.newChannelBuilder(arguments[0], InsecureChannelCredentials.create())
            .maxInboundMessageSize(32 << 20)
            .build();
    var run = new GrpcThroughput(channel, Integer.parseInt(arguments[1]) / RECORDS_PER_REQUEST);
    AdminGrpc.newBlockingStub(channel).createTopic(Topic.newBuilder().setName(run.name).build());
    try (var thread = Executors.newSingleThreadExecutor()) {
      long began = System.nanoTime();
      Future<Long> produced = thread.submit(run::produce);
      long consumed = run.consume();
      double records = 1e9 * run.requests * RECORDS_PER_REQUEST;
      System.out.printf(
          "acknowledged %.0f records/s, committed %.0f records/s%n",
          records / (produced.get() - began), records / (consumed - began));
    } finally {
      channel.shutdownNow();
    }
  }

  private long produce() throws StatusException, InterruptedException {
    var request = ProduceRequest.newBuilder().setTopic(name).setProducer(name);
    byte[] value = new byte[256];
    for (int i = 0; i < RECORDS_PER_REQUEST; i++) {
      ThreadLocalRandom.current().nextBytes(value);
      request.addRecords(
          NewRecord.newBuilder()
              .setKey(ByteString.copyFromUtf8("ship-" + i))
              .setValue(ByteString.copyFrom(value)));
    }
    var stream = KeelGrpc.newBlockingV2Stub(channel).produce();
    for (int i = 0; i < requests + REQUESTS_IN_FLIGHT; i++) {
      if (i >= REQUESTS_IN_FLIGHT) {
        stream.read();
      }
      if (i < requests) {
        stream.write(request.setSequence((long) i * RECORDS_PER_REQUEST).build());
      }
    }
    return System.nanoTime();
  }

  private long consume() throws StatusException, InterruptedException {
    var stub = KeelGrpc.newBlockingV2Stub(channel);
    Member member =
        stub.join(JoinRequest.newBuilder().setGroup(name).addTopics(name).build()).getMember();
    var request =
        ConsumeRequest.newBuilder().setMember(member).setMaxRecords(10_000).setWaitMs(1000);
    var commit = CommitRequest.newBuilder().setMember(member);
    long left = (long) requests * RECORDS_PER_REQUEST;
    while (left > 0 || commit.hasToken()) {
      Token token = stub.heartbeat(member).getToken();
      var stream = stub.consume();
      try {
        stream.write(request.setToken(token).setCursor(commit.getCursor()).build());
        do {
          stream.write(request.clearCursor().build());
          Delivery delivery = stream.read();
          left -= delivery.getRecordsCount();
          stub.commit(commit.setToken(token).setCursor(delivery.getCursor()).build());
          commit.clearToken();
        } while (left > 0);
      } catch (StatusException e) {
        if (e.getStatus().getCode() != Status.Code.ABORTED) {
          throw e; // A split of the topic makes a new generation, which is no failure.
        }
      }
    }
    return System.nanoTime();
  }
}
