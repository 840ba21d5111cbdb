package dev.keel.kafka;

import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.lab.fuzz.FuzzInput;
import dev.keel.lab.fuzz.FuzzedCluster;
import dev.keel.lab.fuzz.Fuzzer;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.runtime.access.Authenticator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Kafka's requests, and record batches with a correct length and checksum, served by a simulated
 * cluster. A malformed request may throw, which closes its connection; a malformed batch may not.
 */
public final class KafkaFuzzer implements Fuzzer {
  private static final int LENGTH_AT = 8;
  private static final int CHECKSUM_AT = 17;
  private static final int ATTRIBUTES_AT = 21;

  private static final Authenticator WITH_TOKENS =
      new Authenticator(new AccessSecret(0, Bytes.wrap(new byte[32])));

  private FuzzedCluster target = new FuzzedCluster();

  @Override
  public void run(FuzzInput input) {
    if (target.isUsedUp()) {
      target = new FuzzedCluster();
    }
    InternalClient client = target.cluster().client();
    var listener =
        SimListener.alone(target.cluster(), client, SimListener.ADDRESS, Map.of("wide", 4));
    var budget = new MemoryBudget(128 << 20);
    var produces = listener.connect(budget);
    var exchange = new KafkaExchange(budget);
    var sasl = new SaslSession(input.oneIn(8) ? WITH_TOKENS : Authenticator.disabled(), "fuzzer");
    if (input.oneIn(2)) {
      target
          .cluster()
          .await(SimListener.produce(produces, FuzzedCluster.TOPIC, batchOf(input), 0, exchange));
    } else {
      dispatchAll(
          new KafkaRequestDispatcher(sasl, listener.metadata, produces, listener.refusals),
          input,
          budget);
    }
    produces.close();
  }

  private void dispatchAll(KafkaRequestDispatcher requests, FuzzInput input, MemoryBudget budget) {
    while (input.hasMore()) {
      var exchange = new KafkaExchange(budget);
      CompletableFuture<?> response;
      try {
        response = requests.dispatch(ByteBuffer.wrap(input.bytes(input.below(256))), exchange);
      } catch (RuntimeException malformed) {
        return;
      }
      target.cluster().runUntil(response::isDone);
      exchange.release();
    }
  }

  /** The records are compressed as the header says, and may be changed after that. */
  private static MemoryRecords batchOf(FuzzInput input) {
    CompressionType compression = input.oneOf(List.of(CompressionType.values()));
    byte[] patch = input.bytes(input.below(16));
    byte[] header =
        Arrays.copyOf(
            input.bytes(DefaultRecordBatch.RECORD_BATCH_OVERHEAD),
            DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    byte[] body = compress(compression, input.rest());
    if (patch.length > 0 && body.length > 0) {
      new FuzzInput(patch).patch(body, 0, body.length);
    }
    ByteBuffer batch =
        ByteBuffer.allocate(header.length + body.length).put(header).put(body).flip();
    batch.putInt(LENGTH_AT, batch.limit() - LENGTH_AT - Integer.BYTES);
    batch.putShort(ATTRIBUTES_AT, (short) ((batch.getShort(ATTRIBUTES_AT) & ~7) | compression.id));
    CRC32C checksum = new CRC32C();
    checksum.update(batch.array(), ATTRIBUTES_AT, batch.limit() - ATTRIBUTES_AT);
    return MemoryRecords.readableRecords(batch.putInt(CHECKSUM_AT, (int) checksum.getValue()));
  }

  private static byte[] compress(CompressionType type, byte[] plain) {
    var compressed = new ByteBufferOutputStream(plain.length);
    try (OutputStream out =
        Compression.of(type).build().wrapForOutput(compressed, RecordBatch.MAGIC_VALUE_V2)) {
      out.write(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Arrays.copyOf(compressed.buffer().array(), compressed.buffer().position());
  }
}
