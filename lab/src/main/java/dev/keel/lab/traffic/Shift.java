package dev.keel.lab.traffic;

import dev.keel.client.produce.ProducerOptions;
import dev.keel.lab.recording.MemberCalls;
import dev.keel.lab.recording.RecordedMember;
import dev.keel.lab.recording.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The clients of one station, for as long as its process lives. */
public final class Shift {
  private final Station station;
  private final List<Feed> feeds = new ArrayList<>();
  private final List<Poster> posters = new ArrayList<>();
  private final List<Browser> browsers = new ArrayList<>();

  Shift(Stage stage, Station station, List<Role> roles) {
    this.station = station;
    station.loop.execute(() -> roles.forEach(role -> play(stage, role)));
  }

  /** Has each feed send a few records at once. */
  public void burst() {
    station.loop.execute(() -> feeds.forEach(feed -> feed.burst(station.dice.from(2, 10))));
  }

  /** Whether every record that was sent has had its answer. */
  public boolean isIdle() {
    return feeds.stream().allMatch(Feed::isIdle) && posters.stream().allMatch(Poster::isIdle);
  }

  /** Whether each reader has got to the end. */
  public boolean hasReadAll() {
    return browsers.stream().allMatch(Browser::isDone);
  }

  private void bill(Stage stage, int group, Recorder recorder, MemberCalls calls) {
    Team team = stage.teams.get(group);
    TokenMember.join(
        stage,
        station,
        team,
        new Lines(station),
        () -> RecordedMember.join(recorder, calls, team.group, stage.lasting),
        null);
  }

  private void play(Stage stage, Role role) {
    switch (role) {
      case Role.Feeding(Duration timeout) -> {
        feeds.add(new Feed(stage, station, ProducerOptions.DEFAULT.withTimeout(timeout)));
        feeds.getLast().run();
      }
      case Role.Posting(Courier courier, boolean named) -> {
        posters.add(new Poster(stage, station, courier, named));
        posters.getLast().run();
      }
      case Role.Billing(int group) ->
          new LibraryMember(stage, station, stage.teams.get(group)).join();
      case Role.BillingByToken(int group) ->
          bill(stage, group, station.recorder, new MemberCalls.Native(station.keel.groupCalls()));
      case Role.BillingThrough(int group, MemberCalls calls) ->
          bill(stage, group, station.probes, calls);
      case Role.Browsing() -> {
        browsers.add(new Browser(stage, station));
        browsers.getLast().browse();
      }
    }
  }
}
