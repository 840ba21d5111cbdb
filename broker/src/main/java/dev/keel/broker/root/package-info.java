/**
 * How the cluster heals, as the root's leader sees to it. It takes brokers that stay down for lost,
 * plans where replicas and leaders should be, and orders each group to make its moves. All that it
 * decides is in the map, so the next leader carries on from there.
 */
@NullMarked
package dev.keel.broker.root;

import org.jspecify.annotations.NullMarked;
