/**
 * The cluster controller, which runs on the root's leader. It declares brokers lost when they stay
 * down, plans where replicas and leaders should be, and asks each group to make its moves. All that
 * it decides is in the cluster map, so the next leader carries on from there.
 */
@NullMarked
package dev.keel.broker.root;

import org.jspecify.annotations.NullMarked;
