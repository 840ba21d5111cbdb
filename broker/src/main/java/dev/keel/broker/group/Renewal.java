package dev.keel.broker.group;

/** One member's last heartbeat, which can be taken again without finding the member. */
@FunctionalInterface
public interface Renewal {
  /** Takes it, and says whether the member still seems to be up to date. */
  boolean renew();
}
