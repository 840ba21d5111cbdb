package dev.keel.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.admin.GroupStatus;
import dev.keel.lab.process.DevCluster;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.Leg;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Plane;
import dev.keel.runtime.real.RealHost;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Fetches and commits for all of a group's members, with the token and route of one moment. */
final class OldRoute implements AutoCloseable {
  /** A request that has been sent. */
  record Probe(String kind, CompletableFuture<Result<Done>> answer) {}

  /** The keys of a segment that can be read at the coordinator's broker, and how far. */
  record Source(Segment segment, KeyRange keys, long until) {}

  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  private final RealHost host = new RealHost("old-route", fatal::complete);
  private final GroupStatus status;
  private final GroupDescription group;
  private final List<Source> sources;
  private final String http;
  private final BareLine control;
  private final BareLine data;

  OldRoute(DevCluster.Broker coordinator, GroupStatus status, List<Source> sources) {
    this.status = status;
    this.group = status.description();
    this.sources = sources;
    this.http = coordinator.http();
    Loop loop = host.newLoop("loop");
    this.control = new BareLine(loop, host.network(), coordinator.address(), Plane.CONTROL);
    this.data = new BareLine(loop, host.network(), coordinator.address(), Plane.DATA);
  }

  /** Sends one of each. None would disturb the group if it were served. */
  List<Probe> send() {
    Token token = group.token();
    Cursor cursor =
        new Cursor(
            status.committed().positions(), new Cursor.Issuer(group.name(), token.generation()));
    String body =
        "{\"term\": %d, \"generation\": %d, \"cursor\": \"%s\"}"
            .formatted(token.term().value(), token.generation().value(), cursor);
    List<Probe> probes = new ArrayList<>();
    for (Member member : group.members()) {
      var commit = new GroupRequest.Commit(group.name(), member.id(), token, cursor, false);
      probes.add(new Probe("commit", control.call(commit)));
      sources.stream()
          .filter(source -> member.holdings().getFirst().holdsAll(KeySet.of(source.keys())))
          .forEach(source -> probes.add(fetch(member, source)));
      String path = "/v1/groups/" + group.name().value() + "/members/" + member.id();
      probes.add(new Probe("HTTP commit", BareHttp.post(http, path + "/commit", body)));
      probes.add(new Probe("HTTP fetch", BareHttp.post(http, path + "/fetch", body)));
    }
    return probes;
  }

  @Override
  public void close() {
    host.close();
    assertThat(fatal).isNotDone();
  }

  private Probe fetch(Member member, Source source) {
    var pass = new Notice.Subscribe.Pass(new Seat(group.name(), member.id()), group.token());
    Steps from = Steps.over(source.keys(), source.segment().start());
    return new Probe(
        source.until() == Leg.OPEN ? "active fetch" : "sealed fetch",
        data.subscribe(source.segment().id(), from, source.until(), pass));
  }
}
