package dev.keel.protocol.result;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Combines the results of several asynchronous operations. */
public final class Gather {
  private Gather() {}

  /**
   * Starts {@code operation} for each item. Ends with all their values in order, or the first
   * failure.
   */
  public static <I, T> void all(
      List<I> items, BiConsumer<I, Callback<T>> operation, Callback<List<T>> done) {
    Gather.<I, T>each(
        items,
        operation,
        results -> {
          List<T> values = new ArrayList<>();
          for (Result<T> result : results) {
            switch (result) {
              case Result.Ok<T>(var value) -> values.add(value);
              case Result.Failed<T>(var failure) -> {
                done.fail(failure);
                return;
              }
            }
          }
          done.ok(values);
        });
  }

  /** Starts {@code operation} for each item, and ends with all their results in order. */
  public static <I, T> void each(
      List<I> items, BiConsumer<I, Callback<T>> operation, Consumer<List<Result<T>>> done) {
    if (items.isEmpty()) {
      done.accept(List.of());
      return;
    }
    SortedMap<Integer, Result<T>> results = new TreeMap<>();
    for (int i = 0; i < items.size(); i++) {
      int index = i;
      operation.accept(
          items.get(i),
          result -> {
            results.put(index, result);
            if (results.size() == items.size()) {
              done.accept(List.copyOf(results.values()));
            }
          });
    }
  }

  /** The values of those results that have one. */
  public static <T> List<T> values(List<Result<T>> results) {
    List<T> values = new ArrayList<>();
    results.forEach(Callback.<T>of(values::add, failure -> {})::complete);
    return values;
  }

  /** The same. But a token's missing right is not silence, so that fails the whole. */
  public static <T> Result<List<T>> valuesUnlessDenied(List<Result<T>> results) {
    for (Result<T> result : results) {
      if (result instanceof Result.Failed<T>(var failure) && failure.isAccessDenied()) {
        return Result.failed(failure);
      }
    }
    return Result.ok(values(results));
  }

  /** Tries {@code operation} on one item after another until it succeeds. There must be an item. */
  public static <I, T> void first(
      List<I> items, BiConsumer<I, Callback<T>> operation, Callback<T> done) {
    operation.accept(
        items.getFirst(),
        items.size() == 1
            ? done
            : Callback.of(
                done::ok, failure -> first(items.subList(1, items.size()), operation, done)));
  }
}
