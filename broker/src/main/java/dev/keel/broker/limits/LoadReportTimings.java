package dev.keel.broker.limits;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.topic.SegmentLoad;
import java.time.Duration;

/** How often the inputs to splits and merges are reported, and how long a report stays valid. */
public final class LoadReportTimings {
  /** A segment whose load is not reported again within this is taken to be quiet. */
  public static final int LOAD_TTL_SECONDS = 2;

  /** How often a coordinator tells a topic's vnode how many members share the topic. */
  public static final Duration GROUP_SIZE_PERIOD = Duration.ofSeconds(10);

  public static final int GROUP_SIZE_TTL_SECONDS = 30;

  static {
    check(
        LOAD_TTL_SECONDS > SegmentLoad.REPORT_PERIOD.toSeconds(),
        "a segment's load is valid until its next report");
    check(
        GROUP_SIZE_TTL_SECONDS > 2 * GROUP_SIZE_PERIOD.toSeconds(),
        "a group's size outlasts one lost report");
  }

  private LoadReportTimings() {}
}
