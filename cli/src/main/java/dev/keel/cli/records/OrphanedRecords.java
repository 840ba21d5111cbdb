package dev.keel.cli.records;

import dev.keel.protocol.topic.OrphanedTail;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Goes through the records that some tails of one segment hold between them. Those tails begin with
 * the same records, so one may have what is damaged in another.
 */
final class OrphanedRecords<R> {
  private final List<OrphanedTail> tails;
  private final BiFunction<OrphanedTail, Long, List<R>> reader;
  private final long end;
  private long position;
  private long damaged;
  private Set<Long> leftOut = Set.of();
  private long afterLastLeftOut;

  /** The tails must begin at one position. {@code reader} gives no record where one is damaged. */
  OrphanedRecords(List<OrphanedTail> tails, BiFunction<OrphanedTail, Long, List<R>> reader) {
    this.tails = tails;
    this.reader = reader;
    this.end = tails.stream().mapToLong(OrphanedTail::to).max().orElseThrow();
    this.position = tails.getFirst().from();
    this.afterLastLeftOut = position;
  }

  void leaveOut(Set<Long> positions) {
    leftOut = positions;
  }

  /** The position after the last record that it has left out, or else the tails' first. */
  long afterLastLeftOut() {
    return afterLastLeftOut;
  }

  long position() {
    return position;
  }

  /** How many records it has passed that no tail can give. */
  long damaged() {
    return damaged;
  }

  /** Passes any damaged records, and says whether an intact one follows. */
  boolean findIntact() {
    while (position < end && next().isEmpty()) {
      if (leftOut.contains(position++)) {
        afterLastLeftOut = position;
      } else {
        damaged++;
      }
    }
    return position < end;
  }

  /** Reads on to the next record that is damaged or left out, or the end. */
  void readIntact(Consumer<List<R>> each) {
    for (List<R> records = next(); !records.isEmpty(); records = next()) {
      each.accept(records);
      position += records.size();
    }
  }

  private List<R> next() {
    if (leftOut.contains(position)) {
      return List.of();
    }
    List<R> records = read();
    int wanted = 0;
    while (wanted < records.size() && !leftOut.contains(position + wanted)) {
      wanted++;
    }
    return records.subList(0, wanted);
  }

  private List<R> read() {
    return tails.stream()
        .filter(tail -> position < tail.to())
        .map(tail -> reader.apply(tail, position))
        .filter(records -> !records.isEmpty())
        .findFirst()
        .orElse(List.of());
  }
}
