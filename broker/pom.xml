<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.keel</groupId>
    <artifactId>keel</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>keel-broker</artifactId>
  <description>The broker: cluster membership, vnodes, topics, groups and segments.</description>

  <dependencies>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.keel</groupId>
      <artifactId>keel-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.keel</groupId>
      <artifactId>keel-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.keel</groupId>
      <artifactId>keel-simulator</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
