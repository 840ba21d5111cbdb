package dev.keel.protocol.group;

/** One member of one group. */
public record Seat(GroupName group, MemberId member) {}
