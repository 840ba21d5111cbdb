package dev.keel.lab.traffic;

import dev.keel.client.produce.Producer;
import dev.keel.client.produce.ProducerOptions;
import dev.keel.lab.history.Deadlines;
import dev.keel.lab.recording.Recorder;
import dev.keel.protocol.record.NewRecord;
import java.time.Duration;

/** A producer that writes any keys in bursts, and never waits for an answer. */
final class Feed {
  private static final int MOST_UNANSWERED = 200;

  private final Stage stage;
  private final Station station;
  private final Dice dice;
  private final Producer producer;
  private final Recorder recorder;
  private final String name;
  private int unanswered;

  Feed(Stage stage, Station station, ProducerOptions options) {
    this.stage = stage;
    this.station = station;
    this.dice = station.dice;
    this.producer = station.keel.producer(options);
    // One that gives up before Keel is due to answer may fail for ever, with no promise broken.
    boolean hasty = options.timeout().compareTo(Deadlines.KEEL.failover()) < 0;
    this.recorder = hasty ? station.probes : station.recorder;
    this.name = "feed-" + station.recorder.now();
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
    station.then(recorder.produce(name, producer, topic, record), answer -> unanswered--);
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
