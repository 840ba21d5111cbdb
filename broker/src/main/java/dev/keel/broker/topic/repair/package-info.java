/**
 * Restores replication after failures: it fails writers over, replaces followers, re-replicates
 * sealed segments and rewrites damaged copies.
 */
@NullMarked
package dev.keel.broker.topic.repair;

import org.jspecify.annotations.NullMarked;
