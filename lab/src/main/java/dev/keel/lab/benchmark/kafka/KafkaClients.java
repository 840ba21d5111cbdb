package dev.keel.lab.benchmark.kafka;

import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.system.SystemMember;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** A client's feeds share one producer. Members can share nothing: each needs a whole consumer. */
final class KafkaClients implements SystemClients {
  private final List<String> addresses;
  private final LongAdder[] recordsSent;
  private final ExtraRequests extraRequests = new ExtraRequests();
  private final CpuPressure cpuPressure = new CpuPressure();
  private final Map<Integer, Producer<byte[], byte[]>> producers = new ConcurrentHashMap<>();
  private final Queue<KafkaMember> members = new ConcurrentLinkedQueue<>();

  /** Thousands that join at once starve each other's heartbeats until they are put out again. */
  private final Semaphore joining;

  private record KafkaFeed(Producer<byte[], byte[]> producer) implements Feed {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The callback is told the same.
    public void send(String topic, byte[] key, byte[] value, Consumer<CallResult> answered) {
      producer.send(
          new ProducerRecord<>(topic, key, value),
          (position, failure) ->
              answered.accept(failure == null ? CallResult.OK : CallResult.UNKNOWN));
    }
  }

  KafkaClients(List<String> addresses, int threads) {
    this.joining = new Semaphore(2 * threads);
    this.addresses = addresses;
    this.recordsSent =
        Stream.generate(LongAdder::new).limit(addresses.size()).toArray(LongAdder[]::new);
  }

  @Override
  public Feed newFeed(int client) {
    return new KafkaFeed(producers.computeIfAbsent(client, unused -> newProducer()));
  }

  @Override
  public SystemMember join(
      int client, String group, List<String> topics, SystemMember.Listener listener) {
    joining.acquireUninterruptibly();
    try {
      var member =
          new KafkaMember(
              newConsumer(group), listener, new FetchPacer(cpuPressure::isFull), extraRequests);
      members.add(member);
      member.join(topics);
      return member;
    } finally {
      joining.release();
    }
  }

  @Override
  public void audit(String topic, Sink sink) {
    TopicScanner.read(settings(Map.of()), topic, sink);
  }

  @Override
  public long extraRequests() {
    return extraRequests.total();
  }

  @Override
  public long[] recordsSent() {
    return Arrays.stream(recordsSent).mapToLong(LongAdder::sum).toArray();
  }

  @Override
  public void close() {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      producers.values().forEach(producer -> threads.execute(() -> producer.close(Duration.ZERO)));
      members.forEach(member -> threads.execute(member::drop));
    }
  }

  private Producer<byte[], byte[]> newProducer() {
    var settings = settings(KafkaTuning.PRODUCER);
    settings.put("partitioner.class", KeyPartitioner.class);
    settings.put(KeyPartitioner.COUNTS, recordsSent);
    var producer =
        new KafkaProducer<byte[], byte[]>(
            settings, extraRequests.new KeySerializer(), new ByteArraySerializer());
    extraRequests.watch(producer);
    return producer;
  }

  private KafkaConsumer<ByteBuffer, ByteBuffer> newConsumer(String group) {
    var settings = settings(KafkaTuning.CONSUMER);
    settings.put("group.id", group);
    var consumer =
        new KafkaConsumer<ByteBuffer, ByteBuffer>(
            settings, extraRequests.new KeyDeserializer(), new ByteBufferDeserializer());
    extraRequests.watch(consumer);
    return consumer;
  }

  private Map<String, Object> settings(Map<String, String> own) {
    var settings = new HashMap<String, Object>(KafkaTuning.CLIENT);
    settings.putAll(own);
    settings.put("bootstrap.servers", addresses);
    return settings;
  }
}
