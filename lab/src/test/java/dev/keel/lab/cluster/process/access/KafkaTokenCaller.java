package dev.keel.lab.cluster.process.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.protocol.cluster.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** One connection to the Kafka listener. Each call throws if the listener closes it. */
final class KafkaTokenCaller implements AutoCloseable {
  private final Socket socket;

  KafkaTokenCaller(String address) throws IOException {
    Address listener = Address.parseAll(address).getFirst();
    socket = new Socket(listener.host(), listener.port());
    socket.setSoTimeout((int) TestProcess.PATIENCE.toMillis());
  }

  /** One record of an idempotent producer. */
  static ProduceRequestData produce(String topic, long producerId, int sequence, String value) {
    var record = new SimpleRecord("k".getBytes(UTF_8), value.getBytes(UTF_8));
    var batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerId, (short) 0, sequence, record);
    var request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
    return request;
  }

  Errors authenticate(String secret) throws IOException {
    ask(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
    return errorOf(new SaslAuthenticateRequestData().setAuthBytes(credentials(secret)), 2);
  }

  /** As clients do that know only version 0 of the handshake. */
  void authenticateWithBareFrame(String secret) throws IOException {
    ask(new SaslHandshakeRequestData().setMechanism("PLAIN"), 0);
    exchange(ByteBuffer.wrap(credentials(secret)));
  }

  AbstractResponse ask(ApiMessage request, int version) throws IOException {
    var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "raw", 1);
    return AbstractResponse.parseResponse(
        exchange(
            RequestUtils.serialize(
                header.data(), header.headerVersion(), request, (short) version)),
        header);
  }

  Errors errorOf(ApiMessage request, int version) throws IOException {
    return ask(request, version).errorCounts().keySet().stream()
        .filter(error -> error != Errors.NONE)
        .findFirst()
        .orElse(Errors.NONE);
  }

  boolean isClosedByListener() throws IOException {
    return socket.getInputStream().read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static byte[] credentials(String secret) {
    return ("\0anyone\0" + secret).getBytes(UTF_8);
  }

  private ByteBuffer exchange(ByteBuffer frame) throws IOException {
    int length = frame.remaining();
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(Integer.BYTES + length).putInt(length).put(frame).array());
    var input = new DataInputStream(socket.getInputStream());
    return ByteBuffer.wrap(input.readNBytes(input.readInt()));
  }
}
