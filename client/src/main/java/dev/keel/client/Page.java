package dev.keel.client;

import dev.keel.common.Cursor;
import java.util.List;

/** The result of a reader's poll: records, perhaps none, and the cursor just after them. */
public record Page(List<ReadRecord> records, Cursor cursor) {}
