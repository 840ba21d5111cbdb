package dev.keel.lab.cluster.process.grpc;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.v1.AdminGrpc;
import keel.v1.ConsumeRequest;
import keel.v1.Delivery;
import keel.v1.KeelGrpc;
import keel.v1.NewRecord;
import keel.v1.Page;
import keel.v1.ProduceRequest;
import keel.v1.ProduceResponse;
import keel.v1.ReadRequest;
import keel.v1.Record;
import keel.v1.Topic;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** The generated Java stubs, on a channel to one broker. */
final class GrpcCaller implements AutoCloseable {
  final ManagedChannel channel;
  final KeelGrpc.KeelBlockingStub keel;
  final AdminGrpc.AdminBlockingStub admin;

  GrpcCaller(String address) {
    channel =
        Grpc.newChannelBuilder(address, InsecureChannelCredentials.create())
            .maxInboundMessageSize(32 << 20)
            .build();
    keel = KeelGrpc.newBlockingStub(channel);
    admin = AdminGrpc.newBlockingStub(channel);
  }

  /** Records that are numbered from {@code from} up to {@code to}, over seven keys. */
  static ProduceRequest numbered(String topic, int from, int to) {
    var request = ProduceRequest.newBuilder().setTopic(topic).setProducer("feed").setSequence(from);
    for (int i = from; i < to; i++) {
      request.addRecords(
          NewRecord.newBuilder()
              .setKey(ByteString.copyFromUtf8("ship-" + i % 7))
              .setValue(ByteString.copyFromUtf8("" + i)));
    }
    return request.build();
  }

  /** Each record is there once, and in its key's order. */
  static void assertNumbered(List<Record> records, int from, int to) {
    List<Integer> numbers =
        records.stream().map(record -> Integer.valueOf(record.getValue().toStringUtf8())).toList();
    assertThat(numbers.stream().sorted())
        .containsExactlyElementsOf(IntStream.range(from, to).boxed().toList());
    IntStream.range(0, 7)
        .forEach(key -> assertThat(numbers.stream().filter(n -> n % 7 == key)).isSorted());
  }

  /** The status, Keel's code and the outcome with which a call fails. */
  static String failureOf(ThrowingCallable call) {
    Throwable thrown = catchThrowable(call);
    Metadata trailers = requireNonNull(Status.trailersFromThrowable(thrown));
    return Status.fromThrowable(thrown).getCode()
        + Stream.of("keel-code", "keel-outcome")
            .map(name -> trailers.get(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER)))
            .collect(joining(" ", " ", ""));
  }

  void createTopic(String name) {
    admin.createTopic(Topic.newBuilder().setName(name).setMinRanges(3).build());
  }

  BlockingClientCall<ProduceRequest, ProduceResponse> openProduce() {
    return KeelGrpc.newBlockingV2Stub(channel).produce();
  }

  BlockingClientCall<ConsumeRequest, Delivery> openConsume() {
    return KeelGrpc.newBlockingV2Stub(channel).consume();
  }

  /** Pipelines the requests on one stream, and gives the ids. */
  List<String> produce(ProduceRequest... requests) throws StatusException, InterruptedException {
    var stream = openProduce();
    for (ProduceRequest request : requests) {
      stream.write(request);
    }
    stream.halfClose();
    List<String> ids = new ArrayList<>();
    while (stream.hasNext()) {
      ids.addAll(stream.read().getIdsList());
    }
    return ids;
  }

  /** Reads until it has {@code count} records, and then on to the first empty page. */
  Page read(String topic, String start, int count) {
    var all = Page.newBuilder();
    try (var context = Context.current().withCancellation()) {
      context.run(
          () -> {
            var pages = keel.read(ReadRequest.newBuilder().setTopic(topic).setStart(start).build());
            for (int last = -1; all.getRecordsCount() < count || last != all.getRecordsCount(); ) {
              last = all.getRecordsCount();
              all.mergeFrom(pages.next());
            }
          });
    }
    return all.build();
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
