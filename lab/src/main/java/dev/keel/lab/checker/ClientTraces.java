package dev.keel.lab.checker;

import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Audit;
import dev.keel.lab.checker.Operation.Delete;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.InGroup;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Open;
import dev.keel.lab.checker.Operation.Produce;
import dev.keel.lab.checker.Operation.Receiving;
import dev.keel.lab.checker.Operation.Reshape;
import dev.keel.lab.checker.Operation.Retain;
import dev.keel.lab.checker.Operation.Skip;
import dev.keel.protocol.group.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ClientTrace} of every client, where each reader began, and the members of each group.
 */
final class ClientTraces {
  /** One incarnation of a group. Each has a committed cursor of its own. */
  record Group(String name, int incarnation) {}

  private final Deletions groupDeletions;
  private final Map<String, ClientTrace> traces = new HashMap<>();
  private final CommitAnswers answers;
  private final Map<String, Open> opens = new LinkedHashMap<>();
  private final Map<Group, Set<String>> members = new LinkedHashMap<>();
  private final Map<Group, Set<String>> subscriptions = new HashMap<>();
  private final Map<String, ExpirySkips> skips = new HashMap<>();
  private final Map<String, Long> joins = new HashMap<>();

  ClientTraces(History history, ObservedLogs logs) {
    answers = new CommitAnswers(history);
    groupDeletions = history.groupDeletions();
    history.ok(Open.class).forEach(open -> opens.put(open.call().client(), open));
    history
        .ok(Join.class)
        .forEach(join -> joins.putIfAbsent(join.call().client(), join.call().invoked()));
    history.all(InGroup.class).forEach(this::enrol);
    history
        .tried(Skip.class)
        .forEach(skip -> skipsOf(skip.call().client()).ask(skip.call().invoked()));
    history
        .all(Receiving.class)
        .filter(page -> !(page instanceof Audit) && !page.events().isEmpty())
        .forEach(
            page -> {
              of(page.call().client()).add(page, logs);
              skipsOf(page.call().client()).receive(page.call());
            });
  }

  ClientTrace of(String client) {
    return traces.computeIfAbsent(
        client,
        unused ->
            new ClientTrace(
                traces.size(), answers.effectiveOf(client), answers.coversByOthers(client)));
  }

  CommitAnswers answers() {
    return answers;
  }

  ExpirySkips skipsOf(String client) {
    return skips.computeIfAbsent(client, unused -> new ExpirySkips());
  }

  Collection<Open> opens() {
    return opens.values();
  }

  /** Null unless the client is a reader outside any group. */
  @Nullable Open openOf(String client) {
    return opens.get(client);
  }

  /** The reader whose saved cursor another began at, if it is a reader's. */
  @Nullable Open parentOf(Open open) {
    Open parent =
        open.beginning() instanceof ReadStart.Saved(CursorRef cursor)
            ? openOf(cursor.client())
            : null;
    return parent != null && parent.call().invoked() < open.call().invoked() ? parent : null;
  }

  /** What the nearest forebear of a reader, that had any of a key, had of it at its cursor. */
  List<ReceivedRecord> behind(Open reader, TopicKey key) {
    for (Open open = reader;
        open != null && open.beginning() instanceof ReadStart.Saved(CursorRef cursor);
        open = parentOf(open)) {
      List<ReceivedRecord> behind = of(cursor.client()).behind(cursor, key);
      if (!behind.isEmpty()) {
        return behind;
      }
    }
    return List.of();
  }

  /**
   * Records that the cursor of a reader or a group had passed when an operation began. For a group
   * they are those that an ok commit covered.
   */
  Set<SentRecord> surelyBehind(Operation operation) {
    Set<SentRecord> behind = new HashSet<>();
    String client = operation.call().client();
    long time = operation.call().invoked();
    if (operation instanceof Fetch fetch) {
      // A member that joined earlier may not have learnt of other members' later commits.
      addCommitted(groupOf(fetch), joins.getOrDefault(client, Long.MIN_VALUE), behind);
    }
    Open open = openOf(client);
    if (open != null) {
      of(client)
          .all()
          .filter(had -> had.polledNanos() < time)
          .forEach(had -> behind.add(had.fate()));
    }
    for (; open != null; open = parentOf(open)) {
      if (open.beginning() instanceof ReadStart.Saved(CursorRef cursor)
          && openOf(cursor.client()) != null) {
        of(cursor.client())
            .all()
            .filter(had -> had.ordinal() < cursor.received())
            .forEach(had -> behind.add(had.fate()));
      } else if (open.beginning() instanceof ReadStart.Committed committed) {
        long asked = committed.query().invoked();
        addCommitted(groupAt(committed.group(), asked), asked, behind);
      }
    }
    return behind;
  }

  private void addCommitted(Group group, long time, Set<SentRecord> behind) {
    membersOf(group).stream()
        .flatMap(member -> of(member).all())
        .filter(had -> had.cover().succeededNanos() < time)
        .forEach(had -> behind.add(had.fate()));
  }

  /** The first of a reader's forebears, or itself. */
  Open originOf(Open reader) {
    Open origin = reader;
    for (Open open = reader; open != null; open = parentOf(open)) {
      origin = open;
    }
    return origin;
  }

  /** What the first of a reader's forebears asked for, unless that was a cursor. */
  Optional<StartRequest> startOf(Open reader) {
    Open origin = originOf(reader);
    return StartRequest.of(origin.beginning(), origin.call().invoked(), origin.call().returned());
  }

  Group groupOf(InGroup operation) {
    return groupAt(operation.group(), operation.call().invoked());
  }

  Group groupAt(String name, long time) {
    return new Group(name, groupDeletions.incarnationAt(name, time));
  }

  Set<Group> groups() {
    return members.keySet();
  }

  /** The clients that fetched. */
  Set<String> membersOf(Group group) {
    return members.getOrDefault(group, Set.of());
  }

  /** All that a group received of each key, member by member. */
  Map<TopicKey, List<ReceivedRecord>> receiptsOf(Group group) {
    Map<TopicKey, List<ReceivedRecord>> receipts = new LinkedHashMap<>();
    for (String member : membersOf(group)) {
      ClientTrace trace = of(member);
      trace
          .keys()
          .forEach(
              key -> receipts.computeIfAbsent(key, k -> new ArrayList<>()).addAll(trace.of(key)));
    }
    return receipts;
  }

  Set<String> topicsOf(Group group) {
    return subscriptions.getOrDefault(group, Set.of());
  }

  /** The topics that an operation is about, as far as the history tells. */
  Collection<String> topicsOf(Operation operation) {
    Open open = openOf(operation.call().client());
    return switch (operation) {
      case Produce produce -> List.of(produce.event().key().topic());
      case Open opening -> List.of(opening.topic());
      case Reshape reshape -> List.of(reshape.topic());
      case Retain retain -> List.of(retain.topic());
      case Delete delete -> List.of(delete.topic());
      case Join join -> join.topics();
      case InGroup inGroup -> topicsOf(groupOf(inGroup));
      case Operation.Carry carry ->
          members.entrySet().stream()
              .filter(group -> group.getValue().contains(carry.call().client()))
              .flatMap(group -> topicsOf(group.getKey()).stream())
              .toList();
      default -> open == null ? List.of() : List.of(open.topic());
    };
  }

  private void enrol(InGroup operation) {
    Set<String> topics = subscriptions.computeIfAbsent(groupOf(operation), g -> new TreeSet<>());
    Set<String> clients = members.computeIfAbsent(groupOf(operation), g -> new LinkedHashSet<>());
    if (operation instanceof Fetch) {
      clients.add(operation.call().client());
    } else if (operation instanceof Join join && join.call().isOk()) {
      topics.addAll(join.topics());
    } else if (operation instanceof Ask ask && ask.answer() != null) {
      for (Member member : ask.answer().members()) {
        member.ownedKeys().forEach(holding -> topics.add(holding.topic().value()));
      }
    }
  }
}
