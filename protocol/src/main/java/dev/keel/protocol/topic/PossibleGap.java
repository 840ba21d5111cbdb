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
 */
public record PossibleGap(KeyRange keys, long to, long givenUpMillis) {}
