package dev.keel.lab.cluster.chaos;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.GroupStatus;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.common.KeelException;
import dev.keel.lab.checker.recording.MemberCalls;
import dev.keel.lab.cluster.chaos.http.HttpMemberCalls;
import dev.keel.lab.cluster.chaos.http.RoundRobinHttpClient;
import dev.keel.lab.cluster.traffic.RawConnection;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Loop;
import dev.keel.runtime.real.RealHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Fetches and commits for all of a group's members, with the token and route of one moment. */
final class StaleRouteClient implements AutoCloseable {
  /** A request that has been sent. */
  record Probe(String kind, CompletableFuture<?> answer) {
    String outcome() {
      try {
        answer.orTimeout(ClusterWaiter.LIMIT.toSeconds(), TimeUnit.SECONDS).join();
        return kind + " ok";
      } catch (CompletionException e) {
        KeelException failed = (KeelException) requireNonNull(e.getCause());
        return kind + " " + failed.outcome() + " " + failed.code();
      }
    }
  }

  /** The keys of a segment that can be read at the coordinator's broker, and how far. */
  record Source(Segment segment, KeyRange keys, long until) {}

  private static final long FAR_AHEAD = 1L << 30;

  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  private final RealHost host = new RealHost("old-route", fatal::complete);
  private final Loop loop = host.newLoop("loop");
  private final GroupDescription group;
  private final DecodedCursor committed;
  private final List<Source> sources;
  private final MemberCalls http;
  private final List<RawConnection> lines;

  StaleRouteClient(
      Address coordinator,
      RoundRobinHttpClient http,
      GroupStatus status,
      List<Source> sources,
      int lines) {
    this.group = status.description();
    this.committed = status.committed();
    this.sources = sources;
    this.http = new HttpMemberCalls(http);
    this.lines =
        Stream.generate(() -> new RawConnection(loop, host.network(), coordinator, null))
            .limit(lines)
            .toList();
  }

  /** Sends one of each for every line. None would disturb the group if it were served. */
  List<Probe> send() {
    return sendForEach(this::send);
  }

  /** Sends commits that would move the group, so no earlier copy of them can have taken effect. */
  List<Probe> sendNewCommits() {
    return sendForEach(
        (line, member) -> commits("new commit", line, member, cursorOf(member, FAR_AHEAD)));
  }

  private List<Probe> sendForEach(BiFunction<RawConnection, Member, List<Probe>> requests) {
    List<Probe> probes = new ArrayList<>();
    CompletableFuture.runAsync(
            () ->
                lines.forEach(
                    line ->
                        group
                            .members()
                            .forEach(member -> probes.addAll(requests.apply(line, member)))),
            loop::execute)
        .join();
    return probes;
  }

  @Override
  public void close() {
    host.close();
    assertThat(fatal).isNotDone();
  }

  private List<Probe> send(RawConnection line, Member member) {
    MemberRef memberRef = new MemberRef(group.name(), member.id());
    FencingToken token = group.token();
    DecodedCursor cursor = cursorOf(member, 0);
    List<Probe> probes = new ArrayList<>(commits("commit", line, member, cursor));
    for (Source source : sources) {
      if (member.ownedKeys().getFirst().holdsAll(KeySet.of(source.keys()))) {
        probes.add(
            new Probe(
                source.until() == SegmentLocation.OPEN ? "active fetch" : "sealed fetch",
                line.peek(
                    source.segment(),
                    source.keys(),
                    source.until(),
                    new Notice.Subscribe.MemberToken(memberRef, token))));
      }
    }
    probes.add(
        new Probe(
            "HTTP fetch",
            http.fetch(new FetchRequest(memberRef, token, cursor, 500, Duration.ZERO, false))));
    return probes;
  }

  private List<Probe> commits(
      String kind, RawConnection line, Member member, DecodedCursor cursor) {
    MemberRef memberRef = new MemberRef(group.name(), member.id());
    var commit = new GroupRequest.Commit(group.name(), member.id(), group.token(), cursor, false);
    return List.of(
        new Probe(kind, line.call(commit)),
        new Probe("HTTP " + kind, http.commit(memberRef, group.token(), cursor, false)));
  }

  private DecodedCursor cursorOf(Member member, long beyondCommitted) {
    KeySet keys = member.ownedKeys().getFirst().keys();
    Map<TopicId, StepFunction> own = new HashMap<>(committed.positions());
    own.replaceAll((topic, positions) -> keys.select(positions).map(at -> at + beyondCommitted));
    return new DecodedCursor(
        own, new DecodedCursor.Issuer(group.name(), group.token().generation(), member.id()));
  }
}
