package dev.keel.client.internal;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Admin;
import dev.keel.client.ClientOptions;
import dev.keel.client.GroupConsumer;
import dev.keel.client.KeelClient;
import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Reader;
import dev.keel.client.RecordHandler;
import dev.keel.client.Start;
import dev.keel.client.SubscribeOptions;
import dev.keel.client.Subscriber;
import dev.keel.client.internal.admin.AccessTokenAdmin;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.KeelAdmin;
import dev.keel.client.internal.admin.LeaderEpochs;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.client.internal.group.Heartbeats;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.client.internal.produce.BatchNotes;
import dev.keel.client.internal.produce.InFlightWindows;
import dev.keel.client.internal.produce.KeelProducer;
import dev.keel.client.internal.produce.NameTerms;
import dev.keel.client.internal.read.KeelReader;
import dev.keel.client.internal.read.PollDispatcher;
import dev.keel.client.internal.read.RecordStreams;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.client.internal.session.LocalLeaderHints;
import dev.keel.client.internal.subscribe.AsyncHandler;
import dev.keel.client.internal.subscribe.DeadLetterSender;
import dev.keel.client.internal.subscribe.KeelSubscriber;
import dev.keel.client.internal.subscribe.PrefetchBudget;
import dev.keel.client.internal.subscribe.SubscriptionMember;
import dev.keel.common.Done;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.real.HostObserver;
import dev.keel.runtime.real.RealHost;
import dev.keel.runtime.real.tls.TlsContext;
import dev.keel.runtime.rpc.HostBroker;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link KeelClient}, with what only the gateway, the command line and the lab need: a supplied
 * runtime, the group protocol call by call, and cluster administration.
 */
public final class InternalClient implements KeelClient {
  private static final Logger LOG = LoggerFactory.getLogger(KeelClient.class);

  private final ClientSession session;
  private final ClusterAdmin clusterAdmin;
  private final InFlightWindows inFlightWindows;
  private final RecordStreams streams;
  private final PrefetchBudget prefetchBudget = new PrefetchBudget();
  private final Heartbeats heartbeats;
  private final GroupCalls groupCalls;
  private final Duration maxPollInterval;
  private final ExecutorService handlerThreads;
  private final Set<Subscriber> subscriptions = Collections.synchronizedSet(new LinkedHashSet<>());
  private final Runnable release;

  private InternalClient(
      Loop loop, Network network, List<Address> seeds, ClientOptions options, Runnable release) {
    ClientOptions.Secret token = options.accessToken();
    this.session =
        new ClientSession(
            loop, network, seeds, token == null ? null : AccessSecret.parse(token.text()));
    this.clusterAdmin = new ClusterAdmin(session);
    this.inFlightWindows = new InFlightWindows(session);
    this.streams = new RecordStreams(session);
    this.heartbeats = new Heartbeats(session);
    this.groupCalls = new GroupCalls(session, streams);
    this.maxPollInterval = options.maxPollInterval();
    this.handlerThreads =
        Executors.newCachedThreadPool(
            options.handlerThreads() != null
                ? options.handlerThreads()
                : Thread.ofPlatform().daemon().name(options.name() + "-handler-", 0).factory());
    this.release = release;
  }

  public static InternalClient connect(String servers) {
    return connect(servers, ClientOptions.DEFAULT);
  }

  public static InternalClient connect(String servers, ClientOptions options) {
    return connect(
        servers,
        options,
        options.tlsCaPem() == null ? null : TlsContext.trusting(options.tlsCaPem()));
  }

  /**
   * A broker's gateways pass the broker's own {@code tls}, which follows its files as they change.
   */
  public static InternalClient connect(
      String servers, ClientOptions options, @Nullable TlsContext tls) {
    List<Address> seeds = Address.parseAll(servers);
    CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    RealHost host = new RealHost(options.name(), fatal::complete, HostObserver.NONE, tls);
    InternalClient client =
        new InternalClient(host.newLoop("loop"), host.network(), seeds, options, host::close);
    var unused =
        fatal.thenAccept(
            bug -> {
              LOG.error("The Keel client has stopped because of a bug.", bug);
              client.session.abort();
              var unusedStop = client.stopSubscriptions();
            });
    return client;
  }

  /** Makes a client on a loop that the caller owns, and may share among many clients. */
  public static InternalClient on(Loop loop, Network network, List<Address> seeds) {
    return on(loop, network, seeds, ClientOptions.DEFAULT);
  }

  public static InternalClient on(
      Loop loop, Network network, List<Address> seeds, ClientOptions options) {
    return new InternalClient(loop, network, seeds, options, () -> {});
  }

  /** For a gateway, whose broker hears of each election at once, and knows who else is up. */
  public void runIn(HostBroker host) {
    LocalLeaderHints.follow(session, host.view());
    session.loop().execute(() -> session.connections().tunnelWith(host));
  }

  @Override
  public Producer producer() {
    return producer(ProducerOptions.DEFAULT);
  }

  @Override
  public Producer producer(ProducerOptions options) {
    return producer(options, NameTerms.DEFAULT);
  }

  public KeelProducer producer(ProducerOptions options, NameTerms terms) {
    return new KeelProducer(session, inFlightWindows, options, terms);
  }

  public BatchNotes batchNotes(String topic, ProducerOptions options, NameTerms terms) {
    return new BatchNotes(session, topic, options, terms);
  }

  public LeaderEpochs leaderEpochs(String kafkaClientId, @Nullable String owner) {
    return new LeaderEpochs(session, kafkaClientId, owner);
  }

  /** The ranges that have any of these keys, and a writer. */
  public CompletableFuture<KeySet> findWritable(String topic, KeySet keys, Duration limit) {
    return session.submit(
        done ->
            session.call(
                new Locate(new TopicName(topic), null, keys.at(SegmentLocation.TAIL), List.of()),
                limit,
                done.delegateFailure(
                    found ->
                        done.ok(
                            found.locations().stream()
                                .map(location -> KeySet.of(location.range()))
                                .reduce(KeySet.NONE, KeySet::plus)))));
  }

  @Override
  public CompletableFuture<Reader> read(String topic, Start start) {
    return KeelReader.open(session, streams, PollDispatcher.Owner.NONE, topic, start);
  }

  /** For a gateway, whose caller keeps only the last cursor when a poll fails. */
  public CompletableFuture<Reader> readForCaller(String topic, Start start) {
    return KeelReader.open(session, streams, PollDispatcher.Owner.GATEWAY, topic, start);
  }

  @Override
  public CompletableFuture<GroupConsumer> join(String group, List<String> topics, Start start) {
    return KeelConsumer.join(session, streams, heartbeats, group, topics, start, maxPollInterval);
  }

  @Override
  public Subscriber subscribe(
      String group, List<String> topics, SubscribeOptions options, RecordHandler handler) {
    return subscribeAsync(
        group, topics, options, AsyncHandler.of(requireNonNull(handler), handlerThreads));
  }

  /** Subscribes with a handler that needs no thread, as on the simulator. */
  public Subscriber subscribeAsync(
      String group, List<String> topics, SubscribeOptions options, AsyncHandler handler) {
    List<String> names = List.copyOf(topics);
    KeelSubscriber.checkArguments(group, names, options);
    SubscribeOptions.DeadLetter policy = options.deadLetter();
    CompletableFuture<?> deadLetterTopicFound =
        policy == null
            ? CompletableFuture.completedFuture(Done.DONE)
            : admin().describeTopic(policy.topic());
    return subscribeAsync(
        deadLetterTopicFound
            .thenCompose(found -> join(group, names, options.start()))
            .thenApply(SubscriptionMember::of),
        options,
        handler,
        policy == null ? null : new DeadLetterSender(producer(), group, policy));
  }

  /** Subscribes through a member that the caller supplies, so that the lab can record its calls. */
  public Subscriber subscribeAsync(
      CompletableFuture<SubscriptionMember> member,
      SubscribeOptions options,
      AsyncHandler handler,
      @Nullable DeadLetterSender deadLetters) {
    Subscriber subscription =
        KeelSubscriber.start(session, member, options, handler, deadLetters, prefetchBudget);
    subscriptions.add(subscription);
    var unused =
        subscription.ended().whenComplete((done, thrown) -> subscriptions.remove(subscription));
    return subscription;
  }

  /** The group protocol step by step, for a caller that keeps a member's token itself. */
  public GroupCalls groupCalls() {
    return groupCalls;
  }

  @Override
  public Admin admin() {
    return new KeelAdmin(clusterAdmin());
  }

  public AccessTokenAdmin accessTokens() {
    return accessTokens(new SecureRandom());
  }

  /** Draws the secrets from {@code random}, so that a simulated run can be replayed. */
  public AccessTokenAdmin accessTokens(RandomGenerator random) {
    return new AccessTokenAdmin(session, random);
  }

  public ClusterAdmin clusterAdmin() {
    return clusterAdmin;
  }

  @Override
  public CompletableFuture<Done> shutDown() {
    // A subscription's last commit must come before the session has its member leave.
    return session.shutDownAfter(stopSubscriptions());
  }

  @Override
  public void close() {
    shutDown().join();
    // A subscription that raced with the shutdown has no loop any more, and this fails it.
    var unused = stopSubscriptions();
    handlerThreads.shutdown();
    release.run();
  }

  private CompletableFuture<Done> stopSubscriptions() {
    return CompletableFuture.allOf(
            List.copyOf(subscriptions).stream()
                .map(Subscriber::stop)
                .toArray(CompletableFuture<?>[]::new))
        .handle((stopped, thrown) -> Done.DONE);
  }
}
