/**
 * What clients sent and got back, what the tester did meanwhile, and the check of that record
 * against Keel's promises. Everything is judged by key, against an audit that reads each topic once
 * all faults have healed. Times are the callers', from one clock, so real and simulated runs are
 * checked alike. What a run must keep to, for its history to be judged, is in docs/checking.md.
 */
@NullMarked
package dev.keel.lab.checker;

import org.jspecify.annotations.NullMarked;
