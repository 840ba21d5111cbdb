package dev.keel.lab.traffic;

import dev.keel.client.admin.Admin;
import dev.keel.lab.history.Operation;
import dev.keel.lab.traffic.Bookmarks.Bookmark;
import dev.keel.protocol.Bytes;

/** Splits and merges, and notes where groups have committed. */
final class Operator {
  private static final String NAME = "operator";
  private static final int MOST_RANGES = 6;

  private final Stage stage;
  private final Station station;
  private final Dice dice;
  private final Admin admin;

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
    station.loop.schedule(dice.gap(stage.mix.choreGap()), this::run);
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
}
