/**
 * Reading, with or without a group. A {@code Feed} follows a topic's keys from segment to segment
 * over {@code Inflow}s, and an {@code Inbox} keeps what they bring in a {@code Backlog} until the
 * application polls.
 */
@NullMarked
package dev.keel.client.internal.read;

import org.jspecify.annotations.NullMarked;
