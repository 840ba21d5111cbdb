/**
 * A Raft group's persistent state: the records of its log, how they are written, and how a restart
 * reads them back.
 */
@NullMarked
package dev.keel.broker.raft.log;

import org.jspecify.annotations.NullMarked;
