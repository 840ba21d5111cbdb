package dev.keel.lab.sim;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.RecordRun;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Plane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A member's stream of an active segment, which stays open until its broker ends it. */
final class OpenStream implements Connection.Handler {
  private final SimCluster cluster;
  private final SimClient client;
  private final Connection connection;
  private final List<String> values = new ArrayList<>();
  private boolean served;
  private Notice.@Nullable End end;

  OpenStream(
      SimCluster cluster,
      Segment segment,
      MemberRef memberRef,
      FencingToken token,
      int windowBytes) {
    this.cluster = cluster;
    this.client = cluster.newClient();
    Address writer = cluster.withDisk(segment.placement().writer()).address();
    this.connection =
        cluster.await(
            CompletableFuture.supplyAsync(
                () -> client.network().connect(client.loop(), writer, Plane.DATA, this),
                client.loop()::execute));
    StepFunction from = StepFunction.over(segment.keys(), segment.start());
    send(new Frame.Hello(null, null));
    send(
        new Notice.Subscribe(
            0,
            segment.id(),
            from,
            SegmentLocation.OPEN,
            new Notice.Subscribe.MemberToken(memberRef, token),
            windowBytes));
  }

  void grant(int bytes) {
    send(new Notice.Grant(0, bytes));
  }

  /** Runs until it has had a delivery or a refusal, and says whether it was a delivery. */
  boolean awaitServed() {
    cluster.runUntil(() -> served || end != null);
    return served;
  }

  /** Runs until it has had that value or has ended, and gives all that it has had. */
  List<String> awaitValue(String value) {
    cluster.runUntil(() -> values.contains(value) || end != null);
    return values();
  }

  List<String> values() {
    return List.copyOf(values);
  }

  @Override
  public void onFrame(Bytes bytes) {
    switch (Frame.CODEC.decode(bytes)) {
      case Notice.Deliver delivery -> {
        served = true;
        for (RecordRun run : delivery.runs()) {
          for (RecordScanner scanner = new RecordScanner(run.records()); scanner.next(); ) {
            values.add(scanner.value().toUtf8());
          }
        }
      }
      case Notice.End last -> end = last;
      default -> {}
    }
  }

  @Override
  public void onClosed() {
    throw new AssertionError("The writer hung up.");
  }

  private void send(Frame frame) {
    client.loop().execute(() -> connection.send(Frame.CODEC.encode(frame)));
  }
}
