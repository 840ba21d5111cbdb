package dev.keel.protocol.cluster;

/** Who was last seen to lead a vnode. It may be out of date, and proves nothing. */
public record LeaderHint(VnodeId vnode, Term term, DiskId leader) {}
