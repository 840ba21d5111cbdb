package dev.keel.client;

import dev.keel.client.admin.Admin;
import dev.keel.client.group.GroupCalls;
import dev.keel.client.group.GroupConsumer;
import dev.keel.client.group.Heartbeats;
import dev.keel.client.produce.InFlightWindows;
import dev.keel.client.produce.Producer;
import dev.keel.client.produce.ProducerOptions;
import dev.keel.client.read.Reader;
import dev.keel.client.read.RecordStreams;
import dev.keel.client.session.ClientSession;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.KeelException;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.real.RealHost;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way in to a cluster. One client carries any number of producers, readers and consumers on one
 * thread, with one connection to each broker that it needs (and for half a minute another, to the
 * one that it asked about the cluster). Any thread may use it and all its parts.
 *
 * <p>Futures complete on the client's thread, so code chained to them must not block. They fail
 * with a {@link KeelException}, whose outcome says whether the operation was refused, and so had no
 * effect, or whether its effect is unknown.
 */
public final class KeelClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeelClient.class);

  private final ClientSession session;
  private final InFlightWindows inFlightWindows;
  private final RecordStreams streams;
  private final Heartbeats heartbeats;
  private final GroupCalls groupCalls;
  private final Runnable release;

  private KeelClient(Loop loop, Network network, List<Address> seeds, Runnable release) {
    this.session = new ClientSession(loop, network, seeds);
    this.inFlightWindows = new InFlightWindows(session);
    this.streams = new RecordStreams(session);
    this.heartbeats = new Heartbeats(session);
    this.groupCalls = new GroupCalls(session, streams);
    this.release = release;
  }

  /**
   * Makes a client with a thread of its own. It connects when it is first used.
   *
   * @param servers any of the cluster's brokers, as {@code HOST:PORT[,HOST:PORT...]}
   */
  public static KeelClient connect(String servers) {
    List<Address> seeds = Address.parseAll(servers);
    CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    RealHost host = new RealHost("keel-client", fatal::complete);
    KeelClient client = new KeelClient(host.newLoop("loop"), host.network(), seeds, host::close);
    var unused =
        fatal.thenAccept(
            bug -> {
              LOG.error("The Keel client has stopped because of a bug.", bug);
              client.session.abort();
            });
    return client;
  }

  /** Makes a client on a loop that the caller owns, and may share among many clients. */
  public static KeelClient on(Loop loop, Network network, List<Address> seeds) {
    return new KeelClient(loop, network, seeds, () -> {});
  }

  public Producer producer() {
    return producer(ProducerOptions.DEFAULT);
  }

  public Producer producer(ProducerOptions options) {
    return new Producer(session, inFlightWindows, options);
  }

  /** Begins to read a topic, outside any group. */
  public CompletableFuture<Reader> read(String topic, Start start) {
    return Reader.open(session, streams, topic, start);
  }

  /**
   * Joins a group, making it if need be.
   *
   * @param start where the group begins in topics that it has not read before
   */
  public CompletableFuture<GroupConsumer> join(String group, List<String> topics, Start start) {
    return GroupConsumer.join(session, streams, heartbeats, group, topics, start);
  }

  /** The group protocol step by step, for a caller that keeps a member's token itself. */
  public GroupCalls groupCalls() {
    return groupCalls;
  }

  public Admin admin() {
    return new Admin(session);
  }

  /** Gives producers a few seconds to finish and members to leave, then fails whatever remains. */
  public CompletableFuture<Done> shutDown() {
    return session.shutDown();
  }

  /** Waits for {@link #shutDown}, so it must not be called on the client's own thread. */
  @Override
  public void close() {
    shutDown().join();
    release.run();
  }
}
