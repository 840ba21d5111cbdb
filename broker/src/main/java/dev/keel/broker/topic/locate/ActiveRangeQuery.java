package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import java.util.List;

/**
 * Puts a question to every range of a topic. Where a segment is sealed before it answers, its
 * successors are asked instead, and the other answers stand. To begin again with all the ranges
 * would need an instant at which none is sealing, and a wide and busy topic has no such instant.
 */
final class ActiveRangeQuery {
  /** How many seals in a row a query follows. */
  private static final int MAX_SEALS = 3;

  interface Question<T> {
    /** {@code isSuccessor} if the range's segment began after the query did. */
    void ask(ActiveRange range, boolean isSuccessor, Callback<T> done);
  }

  private ActiveRangeQuery() {}

  /** The answers cover every key, and after a merge some keys twice. */
  static <T> void askAll(Topic topic, Question<T> question, Callback<List<T>> done) {
    ask(topic, List.copyOf(topic.ranges()), question, 0, done);
  }

  private static <T> void ask(
      Topic topic,
      List<ActiveRange> ranges,
      Question<T> question,
      int seals,
      Callback<List<T>> done) {
    Gather.<ActiveRange, List<T>>all(
        ranges,
        (range, answered) ->
            question.ask(
                range,
                seals > 0,
                Callback.of(
                    answer -> answered.ok(List.of(answer)),
                    failure -> {
                      List<ActiveRange> now =
                          topic.rangesOver(range.keys().from(), range.keys().to());
                      if (seals == MAX_SEALS || now.getFirst().id().equals(range.id())) {
                        answered.fail(failure);
                      } else {
                        ask(topic, now, question, seals + 1, answered);
                      }
                    })),
        done.delegateFailure(answers -> done.ok(answers.stream().flatMap(List::stream).toList())));
  }
}
