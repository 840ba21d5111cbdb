package dev.keel.lab.checker;

/**
 * Stands for a cursor, whose bytes the checker never looks at.
 *
 * @param received how many records {@code client} had been given, up to and with this cursor
 * @param issued when it was given the cursor
 */
public record CursorRef(String client, int received, long issued) {}
