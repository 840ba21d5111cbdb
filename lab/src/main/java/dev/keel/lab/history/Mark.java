package dev.keel.lab.history;

/**
 * Stands for a cursor, whose bytes the checker never looks at.
 *
 * @param received how many records {@code client} had been given, up to and with this cursor
 * @param issued when it was given the cursor
 */
public record Mark(String client, int received, long issued) {}
