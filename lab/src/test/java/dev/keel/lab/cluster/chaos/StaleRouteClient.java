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
    List<Probe> probes = new ArrayList<>();
    CompletableFuture.runAsync(
            () ->
                lines.forEach(
                    line -> group.members().forEach(member -> send(line, member, probes))),
            loop::execute)
        .join();
    return probes;
  }

  @Override
  public void close() {
    host.close();
    assertThat(fatal).isNotDone();
  }

  private void send(RawConnection line, Member member, List<Probe> probes) {
    MemberRef memberRef = new MemberRef(group.name(), member.id());
    FencingToken token = group.token();
    Map<TopicId, StepFunction> own = new HashMap<>(committed.positions());
    own.replaceAll((topic, positions) -> member.ownedKeys().getFirst().keys().select(positions));
    DecodedCursor cursor =
        new DecodedCursor(own, DecodedCursor.Issuer.of(memberRef, token.generation()));
    probes.add(
        new Probe(
            "commit",
            line.call(new GroupRequest.Commit(group.name(), member.id(), token, cursor, false))));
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
    probes.add(new Probe("HTTP commit", http.commit(memberRef, token, cursor, false)));
    probes.add(
        new Probe(
            "HTTP fetch",
            http.fetch(new FetchRequest(memberRef, token, cursor, 500, Duration.ZERO, false))));
  }
}
