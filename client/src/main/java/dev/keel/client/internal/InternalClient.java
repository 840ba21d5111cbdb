package dev.keel.client.internal;

import dev.keel.client.Admin;
import dev.keel.client.GroupConsumer;
import dev.keel.client.KeelClient;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.KeelAdmin;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.client.internal.group.Heartbeats;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.client.internal.produce.InFlightWindows;
import dev.keel.client.internal.produce.KeelProducer;
import dev.keel.client.internal.read.KeelReader;
import dev.keel.client.internal.read.RecordStreams;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.real.RealHost;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link KeelClient}, with what only the gateway, the command line and the lab need: a supplied
 * runtime, the group protocol call by call, and cluster administration.
 */
public final class InternalClient implements KeelClient {
  private static final Logger LOG = LoggerFactory.getLogger(KeelClient.class);

  private final ClientSession session;
  private final InFlightWindows inFlightWindows;
  private final RecordStreams streams;
  private final Heartbeats heartbeats;
  private final GroupCalls groupCalls;
  private final Runnable release;

  private InternalClient(Loop loop, Network network, List<Address> seeds, Runnable release) {
    this.session = new ClientSession(loop, network, seeds);
    this.inFlightWindows = new InFlightWindows(session);
    this.streams = new RecordStreams(session);
    this.heartbeats = new Heartbeats(session);
    this.groupCalls = new GroupCalls(session, streams);
    this.release = release;
  }

  public static InternalClient connect(String servers) {
    List<Address> seeds = Address.parseAll(servers);
    CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    RealHost host = new RealHost("keel-client", fatal::complete);
    InternalClient client =
        new InternalClient(host.newLoop("loop"), host.network(), seeds, host::close);
    var unused =
        fatal.thenAccept(
            bug -> {
              LOG.error("The Keel client has stopped because of a bug.", bug);
              client.session.abort();
            });
    return client;
  }

  /** Makes a client on a loop that the caller owns, and may share among many clients. */
  public static InternalClient on(Loop loop, Network network, List<Address> seeds) {
    return new InternalClient(loop, network, seeds, () -> {});
  }

  @Override
  public Producer producer() {
    return producer(ProducerOptions.DEFAULT);
  }

  @Override
  public Producer producer(ProducerOptions options) {
    return new KeelProducer(session, inFlightWindows, options);
  }

  @Override
  public CompletableFuture<Reader> read(String topic, Start start) {
    return KeelReader.open(session, streams, topic, start);
  }

  @Override
  public CompletableFuture<GroupConsumer> join(String group, List<String> topics, Start start) {
    return KeelConsumer.join(session, streams, heartbeats, group, topics, start);
  }

  /** The group protocol step by step, for a caller that keeps a member's token itself. */
  public GroupCalls groupCalls() {
    return groupCalls;
  }

  @Override
  public Admin admin() {
    return new KeelAdmin(clusterAdmin());
  }

  public ClusterAdmin clusterAdmin() {
    return new ClusterAdmin(session);
  }

  @Override
  public CompletableFuture<Done> shutDown() {
    return session.shutDown();
  }

  @Override
  public void close() {
    shutDown().join();
    release.run();
  }
}
