package dev.keel.lab.cluster.process.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.protocol.cluster.Address;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** A connection on which a test writes Kafka's requests itself, well formed or not. */
final class RawKafkaClient implements AutoCloseable {
  private static final short VERSION = 9;

  private final Socket socket;
  private short acks = -1;

  RawKafkaClient(String address) throws IOException {
    Address listener = Address.parseAll(address).getFirst();
    socket = new Socket(listener.host(), listener.port());
    socket.setSoTimeout((int) TestProcess.PATIENCE.toMillis());
  }

  /** A batch without idempotence, of one record without a key. */
  static MemoryRecords plain(String value) {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value.getBytes(UTF_8)));
  }

  /** A batch of an idempotent producer. The first letter of each value is its key. */
  static MemoryRecords batch(long producerId, int sequence, String... values) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        producerId,
        (short) 0,
        sequence,
        Stream.of(values)
            .map(
                value ->
                    new SimpleRecord(value.substring(0, 1).getBytes(UTF_8), value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new));
  }

  RawKafkaClient withoutAcks() {
    acks = 0;
    return this;
  }

  RawKafkaClient produce(String topic, MemoryRecords records) throws IOException {
    return produce(topic, List.of(new PartitionProduceData().setRecords(records)));
  }

  RawKafkaClient produce(String topic, List<PartitionProduceData> partitions) throws IOException {
    ProduceRequestData request = new ProduceRequestData().setAcks(acks);
    request.topicData().add(new TopicProduceData().setName(topic).setPartitionData(partitions));
    RequestHeader header = header();
    ByteBuffer bytes =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, VERSION);
    return write(
        ByteBuffer.allocate(4 + bytes.remaining()).putInt(bytes.remaining()).put(bytes).array());
  }

  /** The {@code HOST:PORT} of a node that the listener takes to be fit. */
  String askForLeader() throws IOException {
    var header = new RequestHeader(ApiKeys.METADATA, VERSION, "raw", 1);
    ByteBuffer bytes =
        RequestUtils.serialize(
            header.data(), header.headerVersion(), new MetadataRequestData(), VERSION);
    write(ByteBuffer.allocate(4 + bytes.remaining()).putInt(bytes.remaining()).put(bytes).array());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    var leader = ((MetadataResponse) AbstractResponse.parseResponse(frame, header)).controller();
    return leader.host() + ":" + leader.port();
  }

  RawKafkaClient write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return this;
  }

  /** The error of the next produce response. */
  Errors answer() throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    return AbstractResponse.parseResponse(frame, header()).errorCounts().keySet().iterator().next();
  }

  List<Errors> answersUntilClosed() throws IOException {
    List<Errors> answers = new ArrayList<>();
    try {
      while (true) {
        answers.add(answer());
      }
    } catch (EOFException closed) {
      return answers;
    }
  }

  /** Whether the listener has closed the connection with nothing more to say. */
  boolean isClosedByListener() throws IOException {
    return socket.getInputStream().read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static RequestHeader header() {
    return new RequestHeader(ApiKeys.PRODUCE, VERSION, "raw", 1);
  }
}
