package dev.keel.lab.cluster.traffic;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.common.NewRecord;
import dev.keel.lab.checker.CallRecord;
import dev.keel.lab.checker.LivenessDeadlines;
import dev.keel.lab.checker.Operation;
import dev.keel.protocol.result.Result;
import java.time.Duration;

/** A producer that writes any keys in bursts, and never waits for an answer. */
final class BurstProducer {
  private static final int MOST_UNANSWERED = 200;

  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final RandomChoices random;
  private final Producer producer;
  private final String name;
  private int unanswered;
  private int failed;

  BurstProducer(TrafficContext context, ClientProcess clientProcess, ProducerOptions options) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.random = clientProcess.random;
    this.producer = clientProcess.keel.producer(options);
    CallRecord birth = clientProcess.recorder.moment("feed");
    this.name = "feed-" + birth.invoked();
    if (options.timeout().compareTo(LivenessDeadlines.KEEL.failover()) < 0) {
      clientProcess.recorder.add(new Operation.Hasty(birth.by(name), options.timeout().toMillis()));
    }
  }

  void run() {
    if (!context.calm) {
      burst(random.scale(1, 6));
      clientProcess.loop.schedule(random.gap(context.mix.burstGap()), this::run);
    }
  }

  /** Sends records a moment apart, so that several requests are under way at once. */
  void burst(int count) {
    burst(random.any(context.inUse), count, random.micros(10, 5_000));
  }

  void send(String topic, NewRecord record) {
    unanswered++;
    clientProcess.then(
        clientProcess.recorder.produce(name, producer, topic, record),
        answer -> {
          unanswered--;
          failed += answer instanceof Result.Failed ? 1 : 0;
        });
  }

  boolean wasAllAcknowledged() {
    return isIdle() && failed == 0;
  }

  boolean isIdle() {
    return unanswered == 0;
  }

  private void burst(String topic, int count, Duration gap) {
    if (count > 0 && !context.calm && unanswered < MOST_UNANSWERED) {
      send(topic, context.anyRecord(random));
      clientProcess.loop.schedule(random.gap(gap), () -> burst(topic, count - 1, gap));
    }
  }
}
