package dev.keel.lab.benchmark.kafka;

import com.sun.management.OperatingSystemMXBean;
import dev.keel.lab.benchmark.workload.Population;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Every setting that differs from Kafka's default. See journal/tuning-kafka.md for the trials. */
record KafkaTuning(boolean flushEveryAppend) {
  static final short REPLICAS = 3;
  static final int RECORDS_PER_POLL = 2000;

  /**
   * Controllers have processes of their own. A broker that was also the active controller would
   * take an election and then a whole new session to be found dead.
   */
  static final int CONTROLLERS = 3;

  static final String PARTITION_FORMULA =
      "min(ceil(r / 1,000), g * ceil(r / (50,000 * g))), for a warm-up rate of r events a second"
          + " and a largest group of g members; at least 1";

  static final Map<String, String> CONTROLLER =
      Map.of("broker.heartbeat.interval.ms", "200", "broker.session.timeout.ms", "1000");

  /** A controller is nearly idle, so a second compiler would cost more than it saved. */
  static final List<String> CONTROLLER_FLAGS =
      List.of("-Xmx1g", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:TieredStopAtLevel=1");

  static final Map<String, String> CLIENT =
      Map.of(
          // A request to a stopped broker is only given up, and its leader looked up, after this.
          "request.timeout.ms", "5000",
          "retry.backoff.max.ms", "250",
          // A client asks who has replaced a dead broker each time that it fails to reach it.
          "reconnect.backoff.max.ms", "100",
          "send.buffer.bytes", "-1",
          "receive.buffer.bytes", "-1",
          "enable.metrics.push", "false",
          "metric.reporters", "");

  static final Map<String, String> PRODUCER =
      Map.of(
          "acks", "all",
          "enable.idempotence", "true",
          "compression.type", "none",
          "retry.backoff.ms", "50",
          // A broker serves one request of a connection at a time. More would only queue there,
          // while records that wait in the producer grow into one batch, with one flush.
          "max.in.flight.requests.per.connection", "1",
          "batch.size", "262144",
          "buffer.memory.allocation.strategy", "incremental",
          "buffer.memory", "67108864",
          "delivery.timeout.ms", "86400000",
          "max.block.ms", "86400000");

  static final Map<String, String> CONSUMER =
      Map.of(
          "group.protocol", "consumer",
          "enable.auto.commit", "false",
          "auto.offset.reset", "earliest",
          "max.poll.records", String.valueOf(RECORDS_PER_POLL),
          // A slow member may take minutes over one poll's records, and must keep its place.
          "max.poll.interval.ms", "3600000");

  /**
   * Each partition costs its own batches, fetches and flushes, so a quiet topic gets only one, even
   * if that leaves members idle. A busy one gets the same number for each member.
   */
  static int partitions(Population.Topic topic) {
    int members = Math.max(1, topic.largestGroup());
    double worthHaving = Math.ceil(topic.warmUpRate() / 1_000);
    double evenlyShared = members * Math.ceil(topic.warmUpRate() / (50_000.0 * members));
    return (int) Math.max(1, Math.min(worthHaving, evenlyShared));
  }

  Map<String, String> broker() {
    var settings = new TreeMap<>(CONTROLLER);
    settings.put("min.insync.replicas", "2");
    settings.put("unclean.leader.election.enable", "false");
    settings.put("auto.create.topics.enable", "false");
    settings.put("log.retention.ms", "-1");
    // Indexes are mapped, and the first write to each has the kernel read ahead through it.
    settings.put("log.index.size.max.bytes", "131072");
    settings.put("log.index.interval.bytes", "32768");
    settings.put("offsets.topic.replication.factor", String.valueOf(REPLICAS));
    settings.put("offsets.topic.num.partitions", "12");
    settings.put("group.consumer.session.timeout.ms", "10000");
    settings.put("group.consumer.min.session.timeout.ms", "10000");
    // Members learn of a new assignment from a heartbeat, so these four decide a handover's time.
    settings.put("group.consumer.heartbeat.interval.ms", "1500");
    settings.put("group.consumer.min.heartbeat.interval.ms", "1000");
    settings.put("group.consumer.assignment.interval.ms", "0");
    settings.put("group.consumer.assignor.offload.enable", "false");
    settings.put("max.incremental.fetch.session.cache.slots", "100000");
    settings.put("socket.listen.backlog.size", "4096");
    settings.put("socket.send.buffer.bytes", "-1");
    settings.put("socket.receive.buffer.bytes", "-1");
    settings.put("replica.socket.receive.buffer.bytes", "-1");
    settings.put("replica.fetch.backoff.ms", "100");
    settings.put("num.recovery.threads.per.data.dir", "8");
    int cores = Runtime.getRuntime().availableProcessors();
    settings.put("num.network.threads", String.valueOf(Math.clamp(cores / 8, 2, 8)));
    // Makes Kafka as durable as Keel. Off, as in Kafka: on one busy topic it raised p99 from 12 ms
    // to 147 (journal/the-baseline.md). Turn it on to compare at equal durability.
    if (flushEveryAppend) {
      settings.put("log.flush.interval.messages", "1");
      // A thread flushes one partition at a time, so only more threads can keep the disk busy.
      settings.put("num.io.threads", "32");
      settings.put("num.replica.fetchers", "16");
    } else {
      settings.put("num.replica.fetchers", "2");
    }
    return settings;
  }

  /** The flags of Kafka's own start script, with a heap that leaves room for many brokers. */
  static List<String> brokerFlags() {
    var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int heapMib = Math.clamp((machine.getTotalMemorySize() >> 20) / 32, 512, 6144);
    return List.of(
        "-Xms" + heapMib + "m",
        "-Xmx" + heapMib + "m",
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=20",
        "-XX:InitiatingHeapOccupancyPercent=35",
        "-XX:+ExplicitGCInvokesConcurrent");
  }
}
