package dev.keel.lab.traffic;

import dev.keel.lab.history.Operation.Delete;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicSettings;

/**
 * A topic that is deleted and made again under one name, while all keep using it. The last one is
 * left for the audit, so it has no retention.
 */
final class RecreatedTopic {
  private final Stage stage;
  private final Station station;
  private final String topic;
  private final TopicSettings settings;
  private boolean idle = true;

  RecreatedTopic(Stage stage, Station station) {
    this.stage = stage;
    this.station = station;
    this.topic = stage.mix.recreatedTopic();
    this.settings =
        stage
            .mix
            .topics()
            .firstEntry()
            .getValue()
            .withRetention(TopicSettings.UNLIMITED, TopicSettings.UNLIMITED);
  }

  void run() {
    idle = false;
    stage.inUse.add(topic);
    create();
  }

  /** Whether it has been made for the last time. */
  boolean isIdle() {
    return idle;
  }

  private void create() {
    station.then(
        station.recorder.retain(
            topic, settings, () -> station.keel.admin().createTopic(topic, settings)),
        created -> station.loop.schedule(station.dice.millis(500, 12_000), this::deleteUnlessCalm),
        this::create);
  }

  private void deleteUnlessCalm() {
    idle = stage.calm;
    if (!idle) {
      delete();
    }
  }

  private void delete() {
    station.then(
        station.recorder.record(
            "operator",
            () -> station.keel.admin().deleteTopic(topic),
            (call, done) -> new Delete(call, topic)),
        result -> {
          if (result instanceof Result.Ok || Habits.hasFailed(result, ErrorCode.NO_SUCH_TOPIC)) {
            station.loop.schedule(station.dice.micros(10, 2_000_000), this::create);
          } else {
            station.rest(this::delete);
          }
        });
  }
}
