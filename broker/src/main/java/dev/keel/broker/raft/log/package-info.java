/**
 * A Raft group's persistent state: the records of its log, how MicroRaft writes them without
 * waiting for fsync, and how a restart reads them back.
 */
@NullMarked
package dev.keel.broker.raft.log;

import org.jspecify.annotations.NullMarked;
