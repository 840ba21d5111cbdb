import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * One idempotent Kafka producer sends 256 B values under 1,000 keys, as fast as it can. Usage, with
 * a dev cluster that has the topic "speed": java -cp 'cli/target/lib/*' OneProducer.java
 * localhost:7501 BATCH_SIZE
 */
class OneProducer {
  public static void main(String[] arguments) throws InterruptedException {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "batch.size", arguments[1]);
    var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    LongAdder acknowledged = new LongAdder();
    LongAdder failed = new LongAdder();
    byte[] value = new byte[256];
    new Random(1).nextBytes(value);
    Thread.ofPlatform().daemon().start(() -> {
      for (long i = 0; ; i++) {
        producer.send(new ProducerRecord<>("speed", ("ship-" + i % 1000).getBytes(), value),
            (stored, error) -> (error == null ? acknowledged : failed).increment());
      }
    });
    for (int period = 1; period <= 4; period++) {
      long before = acknowledged.sum();
      long began = System.nanoTime();
      Thread.sleep(4_000);
      System.out.printf("batch.size %s, period %d: %.0f acknowledged a second, %d failed%n", arguments[1], period,
          (acknowledged.sum() - before) * 1e9 / (System.nanoTime() - began), failed.sum());
    }
    System.exit(0);
  }
}
