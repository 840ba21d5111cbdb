package dev.keel.storage.journal;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import java.util.List;

/** Records for a ledger, which follow those that it has or else replace them. */
public record LedgerWrite(VnodeId ledger, boolean replaces, List<Bytes> records) implements Entry {}
