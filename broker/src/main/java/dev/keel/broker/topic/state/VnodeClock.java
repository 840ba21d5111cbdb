package dev.keel.broker.topic.state;

import dev.keel.broker.clock.MajorityTime;

/**
 * A vnode's replicated measure of elapsed time, which no setting of the time of day can raise.
 *
 * @param uptimeMillis how long the vnode has had a leader at least, by its leaders' monotonic
 *     clocks
 * @param lastPoll the clocks when the producers were last aged
 */
public record VnodeClock(long uptimeMillis, Poll lastPoll) {
  public static final VnodeClock NEW = new VnodeClock(0, new Poll(Long.MAX_VALUE, 0, 0));

  /**
   * A reading of both clocks.
   *
   * @param leadMillis the sum of all the spans by which the time of day has outrun the uptime
   */
  record Poll(long wallMillis, long uptimeMillis, long leadMillis) {}

  public VnodeClock raisedTo(long uptime) {
    return new VnodeClock(Math.max(uptimeMillis, uptime), lastPoll);
  }

  VnodeClock polled(MajorityTime now, long uptime) {
    return new VnodeClock(
        Math.max(uptimeMillis, uptime), new Poll(now.latestMillis(), uptime, leadAt(now, uptime)));
  }

  /** The time by which producers age. It runs no faster than either clock. */
  public MajorityTime withoutJumps(MajorityTime now, long uptime) {
    long lead = leadAt(now, uptime);
    return new MajorityTime(now.earliestMillis() - lead, now.latestMillis() - lead);
  }

  private long leadAt(MajorityTime now, long uptime) {
    long byWall = Math.max(now.latestMillis(), lastPoll.wallMillis()) - lastPoll.wallMillis();
    long byUptime = Math.max(0, uptime - lastPoll.uptimeMillis());
    return lastPoll.leadMillis() + Math.max(0, byWall - byUptime);
  }
}
