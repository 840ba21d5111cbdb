/**
 * The rules for one key: what its log must hold, in which order, and who may read what. They know
 * nothing of how a run was recorded, so the load generator's analyzer and the checker of histories
 * both apply them. Times are nanoseconds, and {@link
 * dev.keel.lab.checker.rules.RecordOutcome#NEVER} is no time.
 */
@NullMarked
package dev.keel.lab.checker.rules;

import org.jspecify.annotations.NullMarked;
