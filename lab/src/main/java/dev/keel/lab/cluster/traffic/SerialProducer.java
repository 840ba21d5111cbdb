package dev.keel.lab.cluster.traffic;

import dev.keel.common.NewRecord;
import dev.keel.protocol.result.Result;
import java.util.List;
import java.util.stream.Stream;

/**
 * Publishes through an {@link ExternalPublisher}, one request at a time. With a name, it sends each
 * request again until that succeeds, and sometimes even after.
 */
final class SerialProducer {
  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final RandomChoices random;
  private final ExternalPublisher externalPublisher;
  private final boolean named;
  private final String name;
  private long sequence;
  private boolean idle;

  SerialProducer(
      TrafficContext context,
      ClientProcess clientProcess,
      ExternalPublisher externalPublisher,
      boolean named) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.random = clientProcess.random;
    this.externalPublisher = externalPublisher;
    this.named = named;
    this.name = "poster-" + clientProcess.recorder.now();
  }

  void run() {
    idle = context.calm;
    if (!idle) {
      post(
          random.any(context.lasting),
          Stream.generate(() -> context.anyRecord(random)).limit(random.scale(1, 20)).toList());
    }
  }

  boolean isIdle() {
    return idle;
  }

  private void post(String topic, List<NewRecord> records) {
    ExternalPublisher.Numbering numbering =
        named ? new ExternalPublisher.Numbering(name, sequence) : null;
    clientProcess.then(
        clientProcess.probes.produceAll(
            name, topic, records, () -> externalPublisher.post(topic, records, numbering)),
        result -> {
          if (named && (result instanceof Result.Failed || random.oneIn(10))) {
            clientProcess.rest(() -> post(topic, records));
          } else {
            sequence += records.size();
            clientProcess.rest(this::run);
          }
        });
  }
}
