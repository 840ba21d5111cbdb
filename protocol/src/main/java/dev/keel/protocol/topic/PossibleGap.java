package dev.keel.protocol.topic;

import dev.keel.protocol.keys.KeyRange;

/**
 * The place at which a revival or a vnode's recovery had some keys go on. Only the lost brokers
 * knew what had come just before it: they may have acknowledged more records, or have sealed a
 * segment below records that are now kept.
 *
 * @param to the position at which the keys go on, or a lower one that is beyond all their earlier
 *     records
 * @param givenUpMillis no lost record is later than this
 * @param from it stops no cursor below this. 0 for one that stops every reader
 */
public record PossibleGap(KeyRange keys, long to, long givenUpMillis, long from) {
  public PossibleGap(KeyRange keys, long to, long givenUpMillis) {
    this(keys, to, givenUpMillis, 0);
  }

  /**
   * If not, a majority of the disks survived, and only a cursor beyond their records shows a loss.
   */
  public boolean stopsEveryReader() {
    return from == 0;
  }
}
