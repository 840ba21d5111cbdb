package dev.keel.kafka;

import static java.util.Objects.requireNonNullElse;
import static org.apache.kafka.common.record.internal.RecordBatch.NO_TIMESTAMP;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.common.Bytes;
import dev.keel.common.Header;
import dev.keel.common.NewRecord;
import java.util.Comparator;

/**
 * Hashes an idempotent producer's records, to tell a resend from other records. Vnodes store the
 * hashes, so a change here would misjudge the batches that are in flight at an upgrade.
 */
final class RecordDigest {
  private final HashStream64 hash = Hashing.xxh3_64().hashStream();

  /** A producer timestamps a record once, so this tells a resend from an equal record. */
  long fingerprintOf(NewRecord record) {
    hash.reset().putLong(record.eventTime().orElse(NO_TIMESTAMP));
    return finishWith(record);
  }

  long contentsOf(NewRecord record) {
    hash.reset();
    return finishWith(record);
  }

  private long finishWith(NewRecord record) {
    add(record.key());
    add(record.value());
    if (!record.headerList().isEmpty()) {
      record.headerList().stream().sorted(Comparator.comparing(Header::name)).forEach(this::add);
    }
    return hash.putInt(record.headerList().size()).getAsLong();
  }

  private void add(Header header) {
    hash.putString(header.name());
    Bytes value = requireNonNullElse(header.value(), Bytes.EMPTY);
    value.asText().ifPresentOrElse(hash::putString, () -> add(value));
  }

  private void add(Bytes field) {
    hash.putBytes(field.array(), field.offset(), field.length()).putInt(field.length());
  }
}
