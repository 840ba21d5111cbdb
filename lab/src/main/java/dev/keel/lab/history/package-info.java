/**
 * What clients sent and got back, and the check of that record against Keel's promises. Everything
 * is judged by key, against an audit that reads each topic once all faults have healed. Times are
 * the caller's, from one clock, so real and simulated runs are checked alike.
 *
 * <p>The checker takes it that nothing is deleted, that groups begin at the earliest record, and
 * that a member commits all that it has received before it releases any keys.
 */
@NullMarked
package dev.keel.lab.history;

import org.jspecify.annotations.NullMarked;
