import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends a record and prints its leader's port. At the end of its input it times another. */
class TwoSends {
  public static void main(String[] brokers) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", brokers[0], "client.id", "feed");
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      producer.send(new ProducerRecord<>("arrivals", "docked")).get();
      System.out.println(producer.partitionsFor("arrivals").getFirst().leader().port());
      System.in.read();
      long began = System.nanoTime();
      producer.send(new ProducerRecord<>("arrivals", "sailed")).get();
      System.out.printf("%.1f%n", (System.nanoTime() - began) / 1e9);
    }
  }
}
