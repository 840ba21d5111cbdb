package dev.keel.storage.catalog;

import dev.keel.protocol.segment.Tally;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.journal.Stage;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's account of this broker's copy of one segment.
 *
 * <p>When a copy is found damaged, what it held becomes its remains, and it begins again, empty.
 * The remains can still be read where they are sound, by readers and by whoever mends this copy or
 * another. They go only when the new edition holds all that they did, or all that was agreed.
 */
public final class Copy {
  // These three are for the CopyTable.
  final long topic;
  final long number;
  @Nullable Copy next;

  private final LastSequences lastSequences = new LastSequences();
  private Stage stage = Stage.OPEN;
  private Edition current = new Edition(0);
  private @Nullable Edition remains;

  Copy(long topic, long number) {
    this.topic = topic;
    this.number = number;
  }

  public Stage stage() {
    return stage;
  }

  /** The edition that appends go to. */
  public Edition current() {
    return current;
  }

  public Optional<Edition> remains() {
    return Optional.ofNullable(remains);
  }

  public Optional<Edition> editionHolding(long position) {
    return current.holds(position)
        ? Optional.of(current)
        : remains().filter(old -> old.holds(position));
  }

  public Tally tally() {
    return new Tally(
        current.end(), current.recordBytes(), current.lastTimestampMillis(), lastSequences.toMap());
  }

  Stream<Edition> editions() {
    return Stream.concat(Stream.of(current), remains().stream());
  }

  boolean has(int editionNumber) {
    return stage != Stage.DELETED
        && (current.number() == editionNumber
            || (remains != null && remains.number() == editionNumber));
  }

  void append(BatchHeader batch, long appendNumber, Consumer<Edition> onDead) {
    current.append(batch, appendNumber);
    if (!stage.hasReached(Stage.SETTLED)) {
      lastSequences.put(batch.producer(), batch.lastSequence());
    }
    if (remains != null && current.end() >= remains.end()) {
      buryRemains(onDead);
    }
  }

  void advance(Stage next) {
    stage = stage.hasReached(next) ? stage : next;
    if (stage.hasReached(Stage.SETTLED)) {
      lastSequences.clear();
    }
  }

  /** If it is a half-made edition that is damaged, the remains stay, for they reach further. */
  void beginAgain(Consumer<Edition> onDead) {
    if (remains == null) {
      remains = current;
    } else {
      onDead.accept(current);
    }
    current = new Edition(current.number() + 1);
    lastSequences.clear();
    advance(Stage.FENCED);
  }

  void buryRemains(Consumer<Edition> onDead) {
    remains().ifPresent(onDead);
    remains = null;
  }

  void put(ChunkWriter out) {
    out.putByte(stage.code());
    current.put(out);
    out.putByte(remains == null ? 0 : 1);
    remains().ifPresent(old -> old.put(out));
    lastSequences.writeTo(out);
  }

  static Copy get(long topic, long number, ByteBuffer in) {
    Copy copy = new Copy(topic, number);
    copy.advance(Stage.ofCode(in.get()));
    copy.current = Edition.get(in);
    copy.remains = in.get() == 0 ? null : Edition.get(in);
    copy.lastSequences.readFrom(in);
    return copy;
  }
}
