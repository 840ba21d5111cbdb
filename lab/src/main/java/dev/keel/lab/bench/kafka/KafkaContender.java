package dev.keel.lab.bench.kafka;

import dev.keel.lab.bench.system.Clients;
import dev.keel.lab.bench.system.Contender;
import dev.keel.lab.bench.system.Operator;
import dev.keel.lab.workload.Cast;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.utils.internals.AppInfoParser;

/** Apache Kafka in KRaft mode with the new consumer protocol, from this JVM's class path. */
public final class KafkaContender implements Contender {
  /** A selector's two descriptors, and sockets for bootstrap, metadata and the coordinator. */
  private static final int SOCKETS_OF_AN_IDLE_CLIENT = 5;

  private final Tuning tuning;

  public KafkaContender(boolean flushEveryAppend) {
    this.tuning = new Tuning(flushEveryAppend);
    // Thousands of clients would each warn of every retry. What is fatal, they throw.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "off");
  }

  @Override
  public int serverCount(int brokers) {
    return brokers + Tuning.CONTROLLERS;
  }

  @Override
  public Server server(Site site, List<Site> all, int brokers) {
    return new KafkaServer(site, all.subList(brokers, all.size()), tuning);
  }

  @Override
  public String address(Site site) {
    return KafkaServer.clientAddress(site);
  }

  @Override
  public Operator operate(List<String> addresses) {
    return new KafkaOperator(addresses);
  }

  @Override
  public Clients connect(List<String> addresses, int threads) {
    return new KafkaClients(addresses, threads);
  }

  @Override
  public long connections(Cast cast) {
    int brokers = cast.workload().brokers();
    long sockets =
        cast.clientOfFeed().stream().distinct().count() * (SOCKETS_OF_AN_IDLE_CLIENT + brokers);
    for (var member : cast.members()) {
      var topics = cast.groups().get(member.group()).topics().stream().map(cast.topics()::get);
      sockets +=
          SOCKETS_OF_AN_IDLE_CLIENT + Math.min(brokers, topics.mapToInt(Tuning::partitions).sum());
    }
    return sockets;
  }

  @Override
  public Map<String, String> settings() {
    var settings = new LinkedHashMap<String, String>();
    settings.put("version", "Apache Kafka " + AppInfoParser.getVersion());
    settings.put("controllers", Tuning.CONTROLLERS + " dedicated processes, whose CPU is counted");
    settings.put("replicas", String.valueOf(Tuning.REPLICAS));
    settings.put("partitions", Tuning.PARTITION_FORMULA);
    settings.put("forced splits", "skipped, because adding partitions breaks key order");
    settings.put("clients", "a producer for each client of feeds, a consumer for each member");
    settings.put("commits", "asynchronous, and retried after a retriable error");
    settings.put("polls", Pace.RULE);
    settings.put("extra requests", ExtraRequests.COUNTED);
    settings.put("records sent", KeyPartitioner.COUNTED);
    settings.put("broker JVM", String.join(" ", Tuning.brokerFlags()));
    settings.put("controller JVM", String.join(" ", Tuning.CONTROLLER_FLAGS));
    list("broker", tuning.broker(), settings);
    list("controller", Tuning.CONTROLLER, settings);
    list("client", Tuning.CLIENT, settings);
    list("producer", Tuning.PRODUCER, settings);
    list("consumer", Tuning.CONSUMER, settings);
    return settings;
  }

  private static void list(String owner, Map<String, String> own, Map<String, String> all) {
    new TreeMap<>(own).forEach((name, value) -> all.put(owner + " " + name, value));
  }
}
