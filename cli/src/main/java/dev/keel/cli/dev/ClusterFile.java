package dev.keel.cli.dev;

import java.util.List;

/** What {@code cluster.json} holds: all that a script needs to kill and restart brokers. */
public record ClusterFile(List<ClusterFile.Entry> brokers) {
  public static final String NAME = "cluster.json";

  /**
   * One broker.
   *
   * @param pid that of the JVM itself
   * @param command starts it again, from any directory
   */
  public record Entry(
      String id,
      long pid,
      String address,
      String http,
      String grpc,
      String kafka,
      String data,
      String log,
      List<String> command) {}
}
