package dev.keel.lab.traffic;

import dev.keel.client.admin.Admin;
import dev.keel.lab.history.Operation;
import dev.keel.lab.traffic.Bookmarks.Bookmark;
import dev.keel.protocol.Bytes;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicSettings;

/** Splits and merges, notes where groups have committed, and makes topics only to delete them. */
final class Operator {
  private static final String NAME = "operator";
  private static final int MOST_RANGES = 6;

  private final Stage stage;
  private final Station station;
  private final Dice dice;
  private final Admin admin;
  private boolean hasTopicToDelete;

  Operator(Stage stage, Station station) {
    this.stage = stage;
    this.station = station;
    this.dice = station.dice;
    this.admin = station.keel.admin();
  }

  void run() {
    if (stage.calm) {
      return;
    }
    if (dice.oneIn(3)) {
      glimpse(dice.any(stage.teams));
    } else {
      reshape();
    }
    if (stage.mix.deletes() && !hasTopicToDelete) {
      hasTopicToDelete = true;
      createPassingTopic("passing-" + station.recorder.now());
    }
    station.loop.schedule(dice.gap(stage.mix.choreGap()), this::run);
  }

  boolean isIdle() {
    return !hasTopicToDelete;
  }

  void reshape() {
    String topic = dice.any(stage.inUse);
    Bytes key = stage.mix.cargo().anyKey(dice);
    int enough = dice.from(2, MOST_RANGES);
    station.abandon(
        station.recorder.record(
            NAME,
            () ->
                admin
                    .describeTopic(topic)
                    .thenCompose(
                        now ->
                            now.ranges().size() < enough
                                ? admin.split(topic, key)
                                : admin.merge(topic, key)),
            (call, after) -> new Operation.Reshape(call, topic)));
  }

  private void glimpse(Team team) {
    station.then(
        station.recorder.describe(NAME, admin, team.group),
        place -> stage.mark(stage.glimpsed, new Bookmark(dice.any(stage.lasting), place), dice),
        () -> {});
  }

  private void createPassingTopic(String topic) {
    TopicSettings settings = stage.mix.topics().firstEntry().getValue();
    station.then(
        station.recorder.retain(topic, settings, () -> admin.createTopic(topic, settings)),
        created -> {
          stage.inUse.retainAll(stage.lasting);
          stage.inUse.add(topic);
          station.loop.schedule(dice.millis(100, 8_000), () -> delete(topic));
        },
        () -> createPassingTopic(topic));
  }

  private void delete(String topic) {
    station.then(
        station.recorder.record(
            NAME,
            () -> admin.deleteTopic(topic),
            (call, done) -> new Operation.Delete(call, topic)),
        result -> {
          if (result instanceof Result.Ok || Habits.hasFailed(result, ErrorCode.NO_SUCH_TOPIC)) {
            hasTopicToDelete = false;
          } else {
            station.rest(() -> delete(topic));
          }
        });
  }
}
