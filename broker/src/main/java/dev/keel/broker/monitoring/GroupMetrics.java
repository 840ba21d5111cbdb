package dev.keel.broker.monitoring;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.search.SortKey;
import dev.keel.protocol.topic.Lag;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The gauges of the groups that a broker coordinates. All groups are counted, and a bounded number
 * are named. Each state has places of its own, so groups in one state hide none in another.
 */
final class GroupMetrics {
  private static final int TOPICS_NAMED = 3;

  private record Series(Gauge gauge, List<String> labels) {}

  private final Gauge inState;
  private final Gauge unnamed;
  private final Gauge state;
  private final Gauge seconds;
  private final Gauge records;
  private final Gauge estimated;
  private final Gauge topicSeconds;
  private final Gauge topicRecords;
  private Set<Series> shown = new HashSet<>();

  GroupMetrics(MetricFactory metrics) {
    inState =
        metrics.gauge(
            "groups_in_state",
            "Groups here by state: stalled, stopped, behind, no_members, unknown, unread or ok.",
            "state");
    unnamed =
        metrics.gauge(
            "groups_unnamed",
            "Groups here that need an alert, and are too many to have series of their own.",
            "state");
    state =
        metrics.gauge(
            "group_state",
            "1 while a named group is in this state in any of its topics.",
            "group",
            "state");
    seconds =
        metrics.gauge(
            "group_lag_seconds", "The age of a named group's oldest uncommitted record.", "group");
    records = metrics.gauge("group_lag_records", "A named group's uncommitted records.", "group");
    estimated =
        metrics.gauge(
            "group_lag_estimated",
            "1 while a named group's lag is an estimate, in any of its topics.",
            "group");
    topicSeconds =
        metrics.gauge(
            "group_topic_lag_seconds",
            "That age, in each of a named group's three worst topics.",
            "group",
            "topic");
    topicRecords =
        metrics.gauge(
            "group_topic_lag_records",
            "The uncommitted records in each of those topics.",
            "group",
            "topic");
  }

  /** Replaces all that it shows, and returns the groups that it names. */
  List<GroupName> show(Collection<GroupSample> samples) {
    Map<GroupState, List<GroupSample>> byState = new EnumMap<>(GroupState.class);
    Stream.of(GroupState.values()).forEach(each -> byState.put(each, new ArrayList<>()));
    samples.forEach(sample -> requireNonNull(byState.get(sample.worst().state())).add(sample));

    // A scrape may come at any moment, so no series that stays is removed meanwhile.
    Set<Series> stale = shown;
    shown = new HashSet<>();
    List<GroupName> names = new ArrayList<>();
    byState.forEach(
        (each, all) -> {
          Collection<GroupSample> named = mostUrgent(all, placesFor(each));
          inState.labelValues(each.label()).set(all.size());
          unnamed.labelValues(each.label()).set(needingAlerts(all) - needingAlerts(named));
          named.forEach(this::name);
          named.forEach(sample -> names.add(sample.group()));
        });
    stale.removeAll(shown);
    stale.forEach(series -> series.gauge().remove(series.labels().toArray(String[]::new)));
    return names;
  }

  private static int placesFor(GroupState state) {
    return switch (state) {
      case STALLED, STOPPED, BEHIND, NO_MEMBERS -> 40;
      case UNKNOWN, UNREAD, OK -> 10;
    };
  }

  private static Collection<GroupSample> mostUrgent(List<GroupSample> samples, int places) {
    NavigableMap<SortKey, GroupSample> kept = new TreeMap<>();
    for (GroupSample sample : samples) {
      SortKey key = new SortKey(sample.urgency(), sample.group().value());
      if (key.weight() > 0 && (kept.size() < places || key.compareTo(kept.lastKey()) < 0)) {
        kept.put(key, sample);
        if (kept.size() > places) {
          kept.pollLastEntry();
        }
      }
    }
    return kept.values();
  }

  private static int needingAlerts(Collection<GroupSample> samples) {
    return (int) samples.stream().filter(GroupSample::needsAlert).count();
  }

  private void name(GroupSample sample) {
    String group = sample.group().value();
    Lag total = sample.total();
    set(seconds, total.millis() / 1e3, group);
    set(records, (double) total.records(), group);
    set(estimated, total.estimated() ? 1 : 0, group);
    for (GroupState each : EnumSet.complementOf(EnumSet.of(GroupState.OK))) {
      boolean inAny = sample.topics().stream().anyMatch(topic -> topic.state() == each);
      set(state, inAny ? 1 : 0, group, each.label());
    }
    for (TopicSample topic : sample.topics().stream().limit(TOPICS_NAMED).toList()) {
      set(topicSeconds, topic.lag().millis() / 1e3, group, topic.topic().value());
      set(topicRecords, (double) topic.lag().records(), group, topic.topic().value());
    }
  }

  private void set(Gauge gauge, double value, String... labels) {
    gauge.labelValues(labels).set(value);
    shown.add(new Series(gauge, List.of(labels)));
  }
}
