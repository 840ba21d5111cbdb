package dev.keel.broker.topic.state;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A few consecutive sealed segments, packed as variable-length integers. A field is stored as its
 * difference from the previous segment's, and a disk or a boot as an index into its page's
 * dictionary.
 */
record SegmentBlock(SegmentSummary summary, Bytes rows) {
  /** {@code leads} are the steps in the difference between the segments' two dates. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Rows(long[] fields, long[] leads) {}

  private static final Codec<Rows> CODEC = Codec.of(Rows.class);

  /** In place of a list of replicas that is the placement's, as most are. */
  private static final long AS_PLACED = -1;

  static SegmentBlock pack(List<SealedSegment> segments, PageDictionary dictionary) {
    LongStream.Builder out = LongStream.builder();
    LongStream.Builder leads = LongStream.builder();
    SegmentSummary summary = SegmentSummary.EMPTY;
    long number = 0;
    long end = 0;
    long timestamp = 0;
    long lead = 0;
    for (SealedSegment sealed : segments) {
      Segment segment = sealed.segment();
      Placement placement = segment.placement();
      out.add(segment.id().number() - number)
          .add((KeyRange.SPACE + segment.keys().from()) / segment.keys().width())
          .add(segment.start() - end)
          .add(sealed.end() - segment.start())
          .add(sealed.bytes())
          .add(sealed.lastTimestampMillis() - timestamp)
          .add(sealed.sealedByMillis() - sealed.lastTimestampMillis())
          .add(dictionary.indexOf(placement.boot().value()));
      packDisks(placement.replicas(), dictionary, out);
      if (sealed.replicas().equals(placement.replicas())) {
        out.add(AS_PLACED);
      } else {
        packDisks(sealed.replicas(), dictionary, out);
      }
      leads.add(sealed.sealedByMillis() - sealed.sealedByUptimeMillis() - lead);
      lead = sealed.sealedByMillis() - sealed.sealedByUptimeMillis();
      number = segment.id().number();
      end = sealed.end();
      timestamp = sealed.lastTimestampMillis();
      summary = summary.plus(SegmentSummary.of(sealed));
    }
    return new SegmentBlock(
        summary, CODEC.encode(new Rows(out.build().toArray(), leads.build().toArray())));
  }

  List<SealedSegment> unpack(TopicId topic, long[] dictionary) {
    Rows decoded = CODEC.decode(rows);
    LongBuffer in = LongBuffer.wrap(decoded.fields());
    LongBuffer leads = LongBuffer.wrap(decoded.leads());
    List<SealedSegment> segments = new ArrayList<>(summary.count());
    long number = 0;
    long end = 0;
    long timestamp = 0;
    long lead = 0;
    while (in.hasRemaining()) {
      number += in.get();
      KeyRange keys = rangeAt(in.get());
      long start = end + in.get();
      end = start + in.get();
      long bytes = in.get();
      timestamp += in.get();
      long sealedBy = timestamp + in.get();
      // An older build wrote none, and such a segment is as old as the uptime.
      lead = leads.hasRemaining() ? lead + leads.get() : sealedBy;
      Boot boot = new Boot(dictionary[(int) in.get()]);
      List<DiskId> placed = unpackDisks(in.get(), dictionary, in);
      long replicas = in.get();
      Placement placement =
          new Placement(placed.getFirst(), boot, placed.subList(1, placed.size()));
      segments.add(
          new SealedSegment(
              new Segment(new SegmentId(topic, number), keys, start, placement),
              end,
              bytes,
              timestamp,
              sealedBy,
              replicas == AS_PLACED ? placed : unpackDisks(replicas, dictionary, in),
              sealedBy - lead));
    }
    return segments;
  }

  /** Key ranges are numbered as the nodes of a binary heap are, with 1 for the whole space. */
  private static KeyRange rangeAt(long node) {
    long width = KeyRange.SPACE / Long.highestOneBit(node);
    long from = node * width - KeyRange.SPACE;
    return new KeyRange(from, from + width);
  }

  private static void packDisks(
      List<DiskId> disks, PageDictionary dictionary, LongStream.Builder out) {
    out.add(disks.size());
    disks.forEach(disk -> out.add(dictionary.indexOf(disk.value())));
  }

  private static List<DiskId> unpackDisks(long count, long[] dictionary, LongBuffer in) {
    DiskId[] disks = new DiskId[(int) count];
    for (int i = 0; i < disks.length; i++) {
      disks[i] = new DiskId(dictionary[(int) in.get()]);
    }
    return List.of(disks);
  }
}
