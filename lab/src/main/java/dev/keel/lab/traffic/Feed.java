package dev.keel.lab.traffic;

import dev.keel.client.produce.Producer;
import dev.keel.client.produce.ProducerOptions;
import dev.keel.lab.history.Call;
import dev.keel.lab.history.Deadlines;
import dev.keel.lab.history.Operation;
import dev.keel.protocol.record.NewRecord;
import dev.keel.protocol.result.Result;
import java.time.Duration;

/** A producer that writes any keys in bursts, and never waits for an answer. */
final class Feed {
  private static final int MOST_UNANSWERED = 200;

  private final Stage stage;
  private final Station station;
  private final Dice dice;
  private final Producer producer;
  private final String name;
  private int unanswered;
  private int failed;

  Feed(Stage stage, Station station, ProducerOptions options) {
    this.stage = stage;
    this.station = station;
    this.dice = station.dice;
    this.producer = station.keel.producer(options);
    Call birth = station.recorder.moment("feed");
    this.name = "feed-" + birth.invoked();
    if (options.timeout().compareTo(Deadlines.KEEL.failover()) < 0) {
      station.recorder.add(new Operation.Hasty(birth.by(name), options.timeout().toMillis()));
    }
  }

  void run() {
    if (!stage.calm) {
      burst(dice.scale(1, 6));
      station.loop.schedule(dice.gap(stage.mix.burstGap()), this::run);
    }
  }

  /** Sends records a moment apart, so that several requests are under way at once. */
  void burst(int count) {
    burst(dice.any(stage.inUse), count, dice.micros(10, 5_000));
  }

  void send(String topic, NewRecord record) {
    unanswered++;
    station.then(
        station.recorder.produce(name, producer, topic, record),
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
    if (count > 0 && !stage.calm && unanswered < MOST_UNANSWERED) {
      send(topic, stage.anyRecord(dice));
      station.loop.schedule(dice.gap(gap), () -> burst(topic, count - 1, gap));
    }
  }
}
