package dev.keel.client.internal.read;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.Notice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A subscription to some keys of one segment, which one broker pushes within a flow-control window.
 */
final class RecordStream {
  static final Failure SOURCE_UNREACHABLE =
      Failure.refused(ErrorCode.UNAVAILABLE, "The broker that has the records does not answer.");

  private final ClientSession session;
  private final RecordStreams streams;
  private final TopicFetcher fetcher;
  private final SegmentLocation location;
  private final DiskId source;
  private final StepFunction from;
  private List<SegmentLocation> successors = List.of();
  private boolean remembered;
  private int windowBytes;
  private Notice.Subscribe.@Nullable MemberToken memberToken;
  private long number;
  private long next;
  private int consumedBytes;
  private boolean hasReceived;
  private boolean caughtUp;
  private boolean open;

  RecordStream(
      ClientSession session,
      RecordStreams streams,
      TopicFetcher fetcher,
      SegmentLocation location,
      DiskId source,
      StepFunction from,
      int windowBytes) {
    this.session = session;
    this.streams = streams;
    this.fetcher = fetcher;
    this.location = location;
    this.source = source;
    this.from = from;
    this.windowBytes = windowBytes;
  }

  void open(Notice.Subscribe.@Nullable MemberToken memberToken) {
    this.memberToken = memberToken;
    open = true;
    number = streams.add(this);
    if (session.connections().isDown(source)) {
      session.loop().execute(() -> end(SOURCE_UNREACHABLE));
    } else {
      session
          .connections()
          .tell(
              source,
              new Notice.Subscribe(
                  number,
                  location.segment(),
                  from.raisedTo(location.start()),
                  location.end(),
                  memberToken,
                  windowBytes,
                  location.signature()));
    }
  }

  long number() {
    return number;
  }

  TopicFetcher fetcher() {
    return fetcher;
  }

  boolean awaitsFirstBatch() {
    return open && !hasReceived;
  }

  SegmentLocation location() {
    return location;
  }

  void setSuccessors(List<SegmentLocation> next) {
    successors = next;
  }

  /** The segments in which some of this stream's keys continue, after this segment's end. */
  List<SegmentLocation> successors() {
    return successors;
  }

  /** Notes that the location is from an earlier look-up, which may be long ago. */
  void markRemembered() {
    remembered = true;
  }

  boolean isRemembered() {
    return remembered;
  }

  DiskId source() {
    return source;
  }

  Notice.Subscribe.@Nullable MemberToken memberToken() {
    return memberToken;
  }

  boolean isCaughtUp() {
    return caughtUp;
  }

  /**
   * This stream's keys, and where each stands once all records before {@code position} are read.
   */
  StepFunction positionsAt(long position) {
    return from.raisedTo(position);
  }

  /** The positions of this stream's keys after the last batch received. */
  StepFunction reached() {
    return positionsAt(next);
  }

  void receive(Notice.Deliver delivery) {
    if (!delivery.runs().isEmpty() && !fetcher.readAhead().admit(this, delivery.weight())) {
      fetcher.pause(this);
      return;
    }
    if (delivery.signedEnd() != null) {
      session.signedEnds().add(delivery.signedEnd());
    }
    next = delivery.next();
    caughtUp |= delivery.caughtUp();
    fetcher.received(new FetchedBatch(fetcher, this, delivery), !hasReceived);
    hasReceived = true;
  }

  /**
   * Grants the broker as many bytes as the application has consumed, and grows the window by as
   * much. So a short read wastes little transfer, and a long read is not limited by the round trip.
   */
  void consumed(int bytes) {
    consumedBytes += bytes;
    if (!open || consumedBytes < windowBytes / 2) {
      return;
    }
    if (fetcher.readAhead().hasPaused()) {
      fetcher.pause(this); // It has had its turn.
    } else {
      int growthBytes = Math.clamp(fetcher.shareBytes() - windowBytes, 0, consumedBytes);
      session.connections().tell(source, new Notice.Grant(number, consumedBytes + growthBytes));
      windowBytes += growthBytes;
      consumedBytes = 0;
    }
  }

  void end(@Nullable Failure failure) {
    if (open) {
      open = false;
      streams.remove(number);
      fetcher.ended(this, failure);
    }
  }

  void cancel() {
    open = false;
    streams.remove(number);
    session.connections().tell(source, new Notice.Cancel(number));
  }
}
