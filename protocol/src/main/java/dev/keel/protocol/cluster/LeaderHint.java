package dev.keel.protocol.cluster;

/** The last known leader of a vnode. It may be out of date, and proves nothing. */
public record LeaderHint(VnodeId vnode, Term term, DiskId leader) {}
