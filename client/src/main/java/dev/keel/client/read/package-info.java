/**
 * Reading, with or without a group. A {@code Feed} follows a topic's keys from segment to segment
 * over {@code Inflow}s, and an {@code Inbox} holds what they bring until the application polls.
 */
@NullMarked
package dev.keel.client.read;

import org.jspecify.annotations.NullMarked;
