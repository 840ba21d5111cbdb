package dev.keel.broker.group.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * How many ranges each member is to have, by its index. It keeps each topic's subscribers in that
 * order, since to search them for every range would stall the control loop.
 */
final class MemberLoads {
  private final int[] load;
  private final Comparator<Integer> leastFirst;
  private final Map<Set<Integer>, NavigableSet<Integer>> orders = new HashMap<>();
  private final List<List<NavigableSet<Integer>>> ordersOfMember;

  MemberLoads(int members) {
    int[] counts = new int[members];
    this.load = counts;
    this.leastFirst =
        Comparator.<Integer>comparingInt(member -> counts[member])
            .thenComparingInt(member -> member);
    this.ordersOfMember =
        Stream.<List<NavigableSet<Integer>>>generate(ArrayList::new).limit(members).toList();
  }

  /** Empty until {@link #sort}. Topics with the same subscribers share one. */
  NavigableSet<Integer> orderOf(Set<Integer> subscribers) {
    return orders.computeIfAbsent(subscribers, unused -> new TreeSet<>(leastFirst));
  }

  /** Call it once, when the members have the ranges that they keep. */
  void sort() {
    orders.forEach(
        (subscribers, order) -> {
          order.addAll(subscribers);
          subscribers.forEach(member -> ordersOfMember.get(member).add(order));
        });
  }

  int of(int member) {
    return load[member];
  }

  void add(int member, int ranges) {
    ordersOfMember.get(member).forEach(order -> order.remove(member));
    load[member] += ranges;
    ordersOfMember.get(member).forEach(order -> order.add(member));
  }
}
