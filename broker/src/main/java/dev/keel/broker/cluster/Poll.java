package dev.keel.broker.cluster;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Puts one question to several brokers at once. */
final class Poll {
  private Poll() {}

  /** Gives {@code done} all the answers, in the order of their coming, once the last is in. */
  static <T, R> void each(
      List<T> asked, BiConsumer<T, Callback<R>> ask, Consumer<List<Result<R>>> done) {
    List<Result<R>> answers = new ArrayList<>();
    if (asked.isEmpty()) {
      done.accept(answers);
    }
    for (T one : asked) {
      ask.accept(
          one,
          answer -> {
            answers.add(answer);
            if (answers.size() == asked.size()) {
              done.accept(answers);
            }
          });
    }
  }
}
