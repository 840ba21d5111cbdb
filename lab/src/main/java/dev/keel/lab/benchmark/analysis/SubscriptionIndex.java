package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.workload.Population;
import java.util.Arrays;

/** Numbers every pair of a topic and a group that reads it. A topic's numbers follow each other. */
final class SubscriptionIndex {
  private final int[] firstOfTopic;
  private final int[] groups;

  SubscriptionIndex(Population population) {
    firstOfTopic = new int[population.topics().size() + 1];
    for (int topic = 0; topic < population.topics().size(); topic++) {
      firstOfTopic[topic + 1] =
          firstOfTopic[topic] + population.topics().get(topic).groups().size();
    }
    groups =
        population.topics().stream()
            .flatMap(topic -> topic.groups().stream().sorted())
            .mapToInt(Integer::intValue)
            .toArray();
  }

  int count() {
    return groups.length;
  }

  int first(int topic) {
    return firstOfTopic[topic];
  }

  /** One more than the topic's last. */
  int end(int topic) {
    return firstOfTopic[topic + 1];
  }

  int group(int subscription) {
    return groups[subscription];
  }

  /** Negative if the group does not read the topic, or there is no such topic. */
  int find(int topic, int group) {
    boolean exists = topic >= 0 && topic < firstOfTopic.length - 1;
    return exists ? Arrays.binarySearch(groups, first(topic), end(topic), group) : -1;
  }
}
