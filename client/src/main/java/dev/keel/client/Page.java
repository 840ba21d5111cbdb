package dev.keel.client;

import dev.keel.common.Cursor;
import java.util.List;

/** Records, perhaps none, and the cursor from which reading goes on exactly after them. */
public record Page(List<ReadRecord> records, Cursor cursor) {}
