package dev.keel.gateway.json;

/** Something that is wrong with a cluster, and what an operator should do about it. */
public record ClusterProblem(String problem, String advice) {}
