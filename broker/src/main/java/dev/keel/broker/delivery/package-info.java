/**
 * The data plane's read path. Each {@code Subscription} pushes one segment's records to one reader.
 * For a member of a group, each batch must first pass the {@code Gate}, unless the stream has one
 * of the {@code Permits}.
 */
@NullMarked
package dev.keel.broker.delivery;

import org.jspecify.annotations.NullMarked;
