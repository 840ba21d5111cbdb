package dev.keel.lab.benchmark.keel;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.GroupRequest.Leave;
import dev.keel.protocol.wire.GroupRequest.Sync;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.Request.FindLeader;
import dev.keel.protocol.wire.Request.Heartbeat;
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Wraps the network of one Keel client. It counts requests without trusting the client to, and it
 * can silence one member of many that share the client, which the client has no switch for.
 */
final class InterceptingNetwork implements Network {
  /** The counts of all the taps in a process. */
  static final class Totals {
    private final List<Address> brokers;
    private final List<LongAdder> records;
    private final LongAdder extra = new LongAdder();

    Totals(List<Address> brokers) {
      this.brokers = brokers;
      this.records = Stream.generate(LongAdder::new).limit(brokers.size()).toList();
    }

    long extraRequests() {
      return extra.sum();
    }

    long[] recordsSent() {
      return records.stream().mapToLong(LongAdder::sum).toArray();
    }
  }

  private final Loop loop;
  private final Network network;
  private final Totals totals;

  /** For each silent member, the sending of what it has tried to say. */
  private final Map<MemberRef, List<Runnable>> heldBack = new HashMap<>();

  InterceptingNetwork(Loop loop, Network network, Totals totals) {
    this.loop = loop;
    this.network = network;
    this.totals = totals;
  }

  void silence(MemberRef memberRef) {
    loop.execute(() -> heldBack.put(memberRef, new ArrayList<>()));
  }

  void release(MemberRef memberRef) {
    loop.execute(() -> requireNonNull(heldBack.remove(memberRef)).forEach(Runnable::run));
  }

  @Override
  public void listen(Address address, Map<Plane, Acceptor> acceptors) {
    network.listen(address, acceptors);
  }

  @Override
  public Connection connect(Loop owner, Address address, Plane plane, Connection.Handler handler) {
    return new Line(address, plane, handler);
  }

  private static @Nullable MemberRef speakerOf(Frame frame) {
    return switch (frame instanceof Frame.Call call ? call.request() : frame) {
      case Sync sync -> new MemberRef(sync.group(), sync.member());
      case Commit commit -> new MemberRef(commit.group(), commit.member());
      case Leave leave -> new MemberRef(leave.group(), leave.member());
      case Notice.Subscribe subscribe when subscribe.memberToken() != null ->
          subscribe.memberToken().memberRef();
      default -> null;
    };
  }

  private final class Line implements Connection, Connection.Handler {
    private final int broker;
    private final Connection.Handler client;
    private final Connection wire;

    /**
     * What unanswered calls add to the extra requests if they are refused or cut off, where that is
     * not one.
     */
    private final Map<Long, Integer> weights = new HashMap<>();

    private int unanswered;

    Line(Address address, Plane plane, Connection.Handler client) {
      this.broker = totals.brokers.indexOf(address);
      this.client = client;
      this.wire = network.connect(loop, address, plane, this);
    }

    @Override
    public void send(Bytes bytes) {
      Frame frame = Frame.CODEC.decode(bytes);
      List<Runnable> held = heldBack.isEmpty() ? null : heldBack.get(speakerOf(frame));
      if (held != null) {
        held.add(() -> send(bytes));
      } else if (frame instanceof Frame.Call(long id, Request<?> request)) {
        Request<?> spoken = heldBack.isEmpty() ? request : withoutTheSilent(request);
        count(id, spoken);
        wire.send(heldBack.isEmpty() ? bytes : Frame.CODEC.encode(new Frame.Call(id, spoken)));
      } else {
        wire.send(bytes);
      }
    }

    @Override
    public void onFrame(Bytes bytes) {
      if (Frame.CODEC.kindOf(bytes) != Notice.Deliver.class) {
        count(Frame.CODEC.decode(bytes));
      }
      client.onFrame(bytes);
    }

    @Override
    public void onPartOfFrame(int soFarBytes) {
      client.onPartOfFrame(soFarBytes);
    }

    @Override
    public void onClosed() {
      cutOff();
      client.onClosed();
    }

    @Override
    public void close() {
      cutOff();
      wire.close();
    }

    @Override
    public long backlogBytes() {
      return wire.backlogBytes();
    }

    private void count(Frame heard) {
      switch (heard) {
        case Frame.Answer answer -> settle(answer.id());
        case Frame.Refusal refusal -> totals.extra.add(settle(refusal.id()));
        case Notice.End end when end.failure() != null -> totals.extra.increment();
        default -> {}
      }
    }

    /** A look-up counts at once, and so not again. A batch counts for each group in it. */
    private void count(long id, Request<?> request) {
      unanswered++;
      if (request instanceof Produce produce && broker >= 0) {
        totals.records.get(broker).add(produce.sequences().length);
      }
      if (request instanceof FindLeader
          || request instanceof Locate
          || request instanceof Sync
          || request instanceof ClusterRequest.View
          || request instanceof ClusterRequest.GetRoutes) {
        totals.extra.increment();
        weights.put(id, 0);
      } else if (request instanceof Heartbeat heartbeat) {
        int groups =
            (int)
                heartbeat.beats().stream().map(beat -> beat.memberRef().group()).distinct().count();
        weights.put(id, groups);
      }
    }

    private Request<?> withoutTheSilent(Request<?> request) {
      return request instanceof Heartbeat(List<Heartbeat.Beat> beats)
          ? new Heartbeat(
              beats.stream().filter(beat -> !heldBack.containsKey(beat.memberRef())).toList())
          : request;
    }

    private int settle(long id) {
      unanswered--;
      return weights.isEmpty() ? 1 : requireNonNullElse(weights.remove(id), 1);
    }

    private void cutOff() {
      totals.extra.add(unanswered - weights.size());
      weights.values().forEach(totals.extra::add);
      weights.clear();
      unanswered = 0;
    }
  }
}
