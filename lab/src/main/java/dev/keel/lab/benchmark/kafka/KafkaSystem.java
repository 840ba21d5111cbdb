package dev.keel.lab.benchmark.kafka;

import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.workload.Population;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.utils.internals.AppInfoParser;

/** Apache Kafka in KRaft mode with the new consumer protocol, from this JVM's class path. */
public final class KafkaSystem implements SystemUnderTest {
  /** A selector's two descriptors, and sockets for bootstrap, metadata and the coordinator. */
  private static final int SOCKETS_OF_AN_IDLE_CLIENT = 5;

  private final KafkaTuning tuning;

  public KafkaSystem(boolean flushEveryAppend) {
    this.tuning = new KafkaTuning(flushEveryAppend);
    // Thousands of clients would each warn of every retry. What is fatal, they throw.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "off");
  }

  @Override
  public int serverCount(int brokers) {
    return brokers + KafkaTuning.CONTROLLERS;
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
  public SystemOperator operate(List<String> addresses) {
    return new KafkaOperator(addresses);
  }

  @Override
  public SystemClients connect(List<String> addresses, int threads) {
    return new KafkaClients(addresses, threads);
  }

  @Override
  public long connections(Population population) {
    int brokers = population.workload().brokers();
    long sockets =
        population.clientOfFeed().stream().distinct().count()
            * (SOCKETS_OF_AN_IDLE_CLIENT + brokers);
    for (var member : population.members()) {
      var topics =
          population.groups().get(member.group()).topics().stream().map(population.topics()::get);
      sockets +=
          SOCKETS_OF_AN_IDLE_CLIENT
              + Math.min(brokers, topics.mapToInt(KafkaTuning::partitions).sum());
    }
    return sockets;
  }

  @Override
  public Map<String, String> settings() {
    var settings = new LinkedHashMap<String, String>();
    settings.put("version", "Apache Kafka " + AppInfoParser.getVersion());
    settings.put(
        "controllers", KafkaTuning.CONTROLLERS + " dedicated processes, whose CPU is counted");
    settings.put("replicas", String.valueOf(KafkaTuning.REPLICAS));
    settings.put("partitions", KafkaTuning.PARTITION_FORMULA);
    settings.put("forced splits", "skipped, because adding partitions breaks key order");
    settings.put("clients", "a producer for each client of feeds, a consumer for each member");
    settings.put("commits", "asynchronous, and retried after a retriable error");
    settings.put("polls", FetchPacer.RULE);
    settings.put("extra requests", ExtraRequests.COUNTED);
    settings.put("records sent", KeyPartitioner.COUNTED);
    settings.put("broker JVM", String.join(" ", KafkaTuning.brokerFlags()));
    settings.put("controller JVM", String.join(" ", KafkaTuning.CONTROLLER_FLAGS));
    list("broker", tuning.broker(), settings);
    list("controller", KafkaTuning.CONTROLLER, settings);
    list("client", KafkaTuning.CLIENT, settings);
    list("producer", KafkaTuning.PRODUCER, settings);
    list("consumer", KafkaTuning.CONSUMER, settings);
    return settings;
  }

  private static void list(String owner, Map<String, String> own, Map<String, String> all) {
    new TreeMap<>(own).forEach((name, value) -> all.put(owner + " " + name, value));
  }
}
