package dev.keel.lab.cluster.traffic;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.checker.Operation;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.checker.recording.PollResult;
import dev.keel.lab.checker.recording.RecordedMember;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member's old tokens and routes, and goes on using both to test fencing. Its requests wait
 * in a paused broker's queue, and reach one that is cut off from its peers.
 */
final class StaleTokenClient {
  private static final int SAVED_ROUTES = 2;
  private static final Duration GAP = Duration.ofMillis(400);

  /** What was true at one moment. */
  private static final class SavedRoute {
    final FencingToken token;
    final Address coordinator;
    @Nullable PollResult received;
    @Nullable Segment segment;
    boolean lingering;

    SavedRoute(FencingToken token, Address coordinator) {
      this.token = token;
      this.coordinator = coordinator;
    }
  }

  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final RawConnections rawConnections;
  private final MemberRef memberRef;
  private final String group;
  private final String name;
  private final Deque<SavedRoute> savedRoutes = new ArrayDeque<>();
  private boolean retired;

  StaleTokenClient(
      TrafficContext context,
      ClientProcess clientProcess,
      RawConnections rawConnections,
      RecordedMember member) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.rawConnections = rawConnections;
    this.memberRef = member.memberRef();
    this.group = memberRef.group().value();
    this.name = member.name();
  }

  void retire() {
    retired = true;
  }

  void run() {
    if (!retired && !context.calm) {
      tryAll();
      clientProcess.loop.schedule(clientProcess.random.gap(GAP), this::run);
    }
  }

  /** Learns the present token and coordinator. */
  void lookAround() {
    clientProcess.look(
        clientProcess.keel.clusterAdmin().describeGroup(group),
        status ->
            rawConnections.find(
                status.description().coordinator(), at -> remember(status.description(), at)));
  }

  /** A cursor is fit for the tokens of its own generation and later ones. */
  void note(PollResult received) {
    Generation issued = requireNonNull(DecodedCursor.of(received.cursor()).issuer()).generation();
    savedRoutes.stream()
        .filter(savedRoute -> !issued.isAfter(savedRoute.token.generation()))
        .forEach(savedRoute -> savedRoute.received = received);
    if (clientProcess.random.oneIn(10)) {
      lookAround();
    }
  }

  void tryAll() {
    if (context.calm) {
      return;
    }
    for (SavedRoute savedRoute : savedRoutes) {
      switch (clientProcess.random.from(1, 3)) {
        case 1 -> describe(savedRoute);
        case 2 -> commit(savedRoute);
        default -> fetch(savedRoute);
      }
    }
  }

  private void remember(GroupDescription description, Address coordinator) {
    if (savedRoutes.isEmpty() || description.token().isAfter(savedRoutes.getLast().token)) {
      if (savedRoutes.size() == SAVED_ROUTES) {
        savedRoutes.removeFirst();
      }
      savedRoutes.add(new SavedRoute(description.token(), coordinator));
    }
    SavedRoute savedRoute = savedRoutes.getLast();
    description.members().stream()
        .filter(member -> member.id().equals(memberRef.member()))
        .forEach(member -> findSegment(savedRoute, clientProcess.random.any(member.ownedKeys())));
  }

  private void findSegment(SavedRoute savedRoute, OwnedKeys holding) {
    clientProcess.look(
        clientProcess.keel.clusterAdmin().describeTopic(holding.topic().value()),
        topic ->
            topic.ranges().stream()
                .filter(segment -> holding.holdsAll(KeySet.of(segment.keys())))
                .findFirst()
                .ifPresent(
                    segment -> {
                      savedRoute.segment = segment;
                      rawConnections.find(
                          segment.placement().writer(),
                          writer -> linger(savedRoute, holding.topic(), segment, writer));
                    }));
  }

  /** Keeps one stream open for each token, from about where the member is. */
  private void linger(SavedRoute savedRoute, TopicName topic, Segment segment, Address writer) {
    if (savedRoute.lingering || context.calm) {
      return;
    }
    savedRoute.lingering = true;
    StepFunction reached =
        savedRoute.received == null
            ? null
            : DecodedCursor.of(savedRoute.received.cursor()).positions().get(segment.id().topic());
    long from = reached == null ? segment.start() : Math.max(segment.start(), reached.lowest());
    var staleTokenStream =
        new StaleTokenStream(
            clientProcess.probes,
            topic,
            new Notice.Subscribe.MemberToken(memberRef, savedRoute.token));
    clientProcess.then(
        staleTokenStream.follow(rawConnections.to(writer), segment, from),
        ended -> savedRoute.lingering = false);
  }

  private void describe(SavedRoute savedRoute) {
    clientProcess.abandon(
        clientProcess.probes.record(
            "onlooker",
            () ->
                rawConnections
                    .to(savedRoute.coordinator)
                    .call(new GroupRequest.DescribeGroup(memberRef.group())),
            (call, answer) ->
                new Operation.Ask(
                    call, group, answer.map(HistoryRecorder::standing).orElse(null))));
  }

  /** The same cursor may be sent many times, and long after later ones. */
  private void commit(SavedRoute savedRoute) {
    PollResult received = savedRoute.received;
    if (received != null) {
      var commit =
          new GroupRequest.Commit(
              memberRef.group(),
              memberRef.member(),
              savedRoute.token,
              DecodedCursor.of(received.cursor()),
              false);
      clientProcess.abandon(
          clientProcess.probes.record(
              received.cursorRef().client(),
              () -> rawConnections.to(savedRoute.coordinator).call(commit),
              (call, done) ->
                  new Operation.Commit(call, group, savedRoute.token, received.cursorRef())));
    }
  }

  private void fetch(SavedRoute savedRoute) {
    Segment segment = savedRoute.segment;
    if (segment != null) {
      rawConnections.find(
          segment.placement().writer(), writer -> fetch(savedRoute.token, segment, writer));
    }
  }

  /** What it is given is dropped: only whether it was served counts. */
  private void fetch(FencingToken token, Segment segment, Address writer) {
    clientProcess.abandon(
        clientProcess.probes.record(
            name,
            () ->
                rawConnections
                    .to(writer)
                    .peek(
                        segment,
                        segment.keys(),
                        SegmentLocation.OPEN,
                        new Notice.Subscribe.MemberToken(memberRef, token)),
            (call, done) ->
                new Operation.Fetch(call, group, token, token.generation(), List.of())));
  }
}
