package dev.keel.broker.segment;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;

/** A writer's record of how far one follower has replicated, like Raft's next and match indexes. */
final class FollowerProgress {
  final SegmentWriter writer;
  final Replicator replicator;

  /** The position up to which batches have been sent. */
  long sent;

  /** The position up to which it has flushed, in admitted tenures and while not fenced. */
  long flushed;

  /**
   * Whether it has kept up so far. If it then refuses a message as overloaded, it is waited for as
   * if it were slow to answer.
   */
  boolean keepingUp;

  /** Set once the follower is dropped or its writer has closed. It is sent nothing more. */
  boolean removed;

  /** The follower's latest tenure that the writer knows of. */
  private Tenure tenure;

  /** Whether the placement names that tenure. Until it does, {@link #flushed} stands still. */
  private boolean admitted = true;

  /** The position up to which that tenure has said that it has flushed. */
  private long held;

  /** Where to send from after a failure. The follower says so if its copy ends before that. */
  private long resendFrom;

  private boolean admissionRequested;

  FollowerProgress(SegmentWriter writer, Replicator replicator) {
    this.writer = writer;
    this.replicator = replicator;
    this.sent = writer.segment().start();
    this.flushed = sent;
    this.held = sent;
    this.resendFrom = sent;
    this.tenure = writer.segment().placement().tenureOf(replicator.disk());
  }

  Tenure tenure() {
    return tenure;
  }

  /** Whether records that are sent now would count, once the follower has flushed them. */
  boolean counts() {
    return admitted && replicator.acceptsAppends();
  }

  /** A new tenure may have lost anything. It is sent the last batch again, to find out. */
  void noteTenure(Tenure latest) {
    if (latest.isAfter(tenure)) {
      tenure = latest;
      admitted = false;
      admissionRequested = false;
      held = writer.segment().start();
      rewindTo(Math.max(held, flushed - 1));
      requestAdmissionIfCaughtUp();
    }
  }

  /** The latest tenure has flushed up to {@code position}, and was not fenced. */
  void noteFlushed(long position) {
    held = Math.max(held, position);
    resendFrom = held;
    if (admitted) {
      flushed = held;
    } else {
      requestAdmissionIfCaughtUp();
    }
  }

  void rewindTo(long position) {
    resendFrom = position;
    rewind();
  }

  void rewind() {
    sent = resendFrom;
    replicator.markLagging(this);
  }

  /** Takes the vnode's answer. A refusal means that the segment's seal has begun. */
  void onAdmissionAnswered(Tenure asked, boolean granted) {
    if (removed || !asked.equals(tenure)) {
      return;
    }
    if (granted) {
      admitted = true;
      flushed = held;
      writer.advance();
    } else {
      writer.abandon();
    }
  }

  private void requestAdmissionIfCaughtUp() {
    if (held >= flushed && !admissionRequested) {
      admissionRequested = true;
      writer.requestAdmission(this);
    }
  }

  boolean isOn(DiskId disk) {
    return replicator.disk().equals(disk);
  }
}
