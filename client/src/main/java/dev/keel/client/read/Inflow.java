package dev.keel.client.read;

import dev.keel.client.session.Session;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.Leg;
import dev.keel.protocol.wire.Notice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One stream: some keys of one segment, pushed by one broker within a window. */
final class Inflow {
  static final Failure CUT_OFF =
      Failure.refused(ErrorCode.UNAVAILABLE, "The broker that has the records does not answer.");

  private final Session session;
  private final Streams streams;
  private final Feed feed;
  private final Leg leg;
  private final DiskId source;
  private final Steps from;
  private List<Leg> onward = List.of();
  private int windowBytes;
  private Notice.Subscribe.@Nullable Pass pass;
  private long number;
  private long next;
  private int consumedBytes;
  private boolean proven;
  private boolean caughtUp;
  private boolean open;

  Inflow(
      Session session,
      Streams streams,
      Feed feed,
      Leg leg,
      DiskId source,
      Steps from,
      int windowBytes) {
    this.session = session;
    this.streams = streams;
    this.feed = feed;
    this.leg = leg;
    this.source = source;
    this.from = from;
    this.windowBytes = windowBytes;
  }

  void open(Notice.Subscribe.@Nullable Pass pass) {
    this.pass = pass;
    open = true;
    number = streams.add(this);
    if (session.links().isDown(source)) {
      session.loop().execute(() -> end(CUT_OFF));
    } else {
      session
          .links()
          .tell(
              source,
              new Notice.Subscribe(
                  number, leg.segment(), from.raisedTo(leg.start()), leg.end(), pass, windowBytes));
    }
  }

  long number() {
    return number;
  }

  Leg leg() {
    return leg;
  }

  void leadOnTo(List<Leg> next) {
    onward = next;
  }

  /** Where some of its keys go on, once it has brought all that it has. */
  List<Leg> onward() {
    return onward;
  }

  DiskId source() {
    return source;
  }

  Notice.Subscribe.@Nullable Pass pass() {
    return pass;
  }

  boolean isCaughtUp() {
    return caughtUp;
  }

  /**
   * This stream's keys, and where each stands once all records before {@code position} are read.
   */
  Steps positionsAt(long position) {
    return from.raisedTo(position);
  }

  /** Where its keys stand after all that it has brought. */
  Steps reached() {
    return positionsAt(next);
  }

  void receive(Notice.Deliver delivery) {
    next = delivery.next();
    caughtUp |= delivery.caughtUp();
    feed.received(new Parcel(feed, this, delivery), !proven);
    proven = true;
  }

  /**
   * Opens the window again by what the application has taken, and widens it by as much. So a short
   * read has little sent in vain, and a long one keeps up with a broker that is slow to hear of it.
   */
  void consumed(int bytes) {
    consumedBytes += bytes;
    if (open && consumedBytes >= windowBytes / 2) {
      int growthBytes = Math.clamp(feed.shareBytes() - windowBytes, 0, consumedBytes);
      session.links().tell(source, new Notice.Grant(number, consumedBytes + growthBytes));
      windowBytes += growthBytes;
      consumedBytes = 0;
    }
  }

  void end(@Nullable Failure failure) {
    if (open) {
      open = false;
      streams.remove(number);
      feed.ended(this, failure);
    }
  }

  void cancel() {
    open = false;
    streams.remove(number);
    session.links().tell(source, new Notice.Cancel(number));
  }
}
