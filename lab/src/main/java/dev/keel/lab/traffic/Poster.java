package dev.keel.lab.traffic;

import dev.keel.protocol.record.NewRecord;
import dev.keel.protocol.result.Result;
import java.util.List;
import java.util.stream.Stream;

/**
 * Publishes through a courier, a request at a time. With a name, it sends each request again until
 * that succeeds, and sometimes even after.
 */
final class Poster {
  private final Stage stage;
  private final Station station;
  private final Dice dice;
  private final Courier courier;
  private final boolean named;
  private final String name;
  private long sequence;
  private boolean idle;

  Poster(Stage stage, Station station, Courier courier, boolean named) {
    this.stage = stage;
    this.station = station;
    this.dice = station.dice;
    this.courier = courier;
    this.named = named;
    this.name = "poster-" + station.recorder.now();
  }

  void run() {
    idle = stage.calm;
    if (!idle) {
      post(
          dice.any(stage.lasting),
          Stream.generate(() -> stage.anyRecord(dice)).limit(dice.scale(1, 20)).toList());
    }
  }

  boolean isIdle() {
    return idle;
  }

  private void post(String topic, List<NewRecord> records) {
    Courier.Numbering numbering = named ? new Courier.Numbering(name, sequence) : null;
    station.then(
        station.probes.produceAll(
            name, topic, records, () -> courier.post(topic, records, numbering)),
        result -> {
          if (named && (result instanceof Result.Failed || dice.oneIn(10))) {
            station.rest(() -> post(topic, records));
          } else {
            sequence += records.size();
            station.rest(this::run);
          }
        });
  }
}
