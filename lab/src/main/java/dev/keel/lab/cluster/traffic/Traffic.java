package dev.keel.lab.cluster.traffic;

import static java.util.Objects.requireNonNull;

import dev.keel.client.ProducerOptions;
import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.AppRecord;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicDescription;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A run's traffic, from first to last. Take its steps in order. Each gives a condition, and the
 * next must wait until that holds.
 */
public final class Traffic {
  /** Some records, and the condition that every group has billed them. */
  public record Sweep(List<AppRecord> events, BooleanSupplier acknowledged, BooleanSupplier billed)
      implements BooleanSupplier {
    @Override
    public boolean getAsBoolean() {
      return billed.getAsBoolean();
    }
  }

  private final TrafficContext context;
  private final ClientProcess adminProcess;
  private final RandomOperator operator;
  private final RecreatedTopic recreatedTopic;
  private final RecreatedGroup recreatedGroup;

  /** The {@code adminProcess} is where the operator and the auditor work. No fault may end it. */
  public Traffic(TrafficMix mix, ClientProcess adminProcess) {
    this.context = new TrafficContext(mix);
    this.adminProcess = adminProcess;
    this.operator = new RandomOperator(context, adminProcess);
    this.recreatedTopic = new RecreatedTopic(context, adminProcess);
    this.recreatedGroup = new RecreatedGroup(context, adminProcess);
  }

  public BooleanSupplier createTopics() {
    return forEachTopic(
        (topic, settings) ->
            adminProcess.recorder.retain(
                topic,
                settings,
                () -> adminProcess.keel.clusterAdmin().createTopic(topic, settings)));
  }

  /** Sets the operator to work. */
  public void begin() {
    adminProcess.loop.execute(operator::run);
    if (context.mix.deletes()) {
      adminProcess.loop.execute(recreatedTopic::run);
      adminProcess.loop.execute(recreatedGroup::run);
    }
  }

  /** Sets a client process to work, at any time from now on. */
  public HostClients startClients(ClientProcess clientProcess, List<ClientRole> roles) {
    return new HostClients(context, clientProcess, roles);
  }

  /** Has the operator split or merge something now. */
  public void reshape() {
    adminProcess.loop.execute(operator::reshape);
  }

  /** Ends all writing, and retention. Wait for each shift to be idle too. */
  public BooleanSupplier calm() {
    context.calm = true;
    BooleanSupplier retained = forEachTopic(this::keepAll);
    return () -> retained.getAsBoolean() && recreatedTopic.isIdle() && recreatedGroup.isIdle();
  }

  /** Sends a record of each key of each lasting topic, at any time. */
  public Sweep sweep() {
    return sweep(Set::containsAll);
  }

  /** The same. But of a topic that can expire while a member is slow, any record billed will do. */
  public Sweep sweepForSlowMembers() {
    return sweep(
        (billed, events) ->
            events.stream().allMatch(event -> billed.contains(event) || mayMiss(billed, event)));
  }

  private boolean mayMiss(Set<AppRecord> billed, AppRecord event) {
    String topic = event.key().topic();
    return requireNonNull(context.mix.topics().get(topic)).retentionMillis()
            != TopicSettings.DEFAULT.retentionMillis()
        && billed.stream().anyMatch(other -> other.key().topic().equals(topic));
  }

  private Sweep sweep(BiPredicate<Set<AppRecord>, List<AppRecord>> enough) {
    BurstProducer feed = new BurstProducer(context, adminProcess, ProducerOptions.DEFAULT);
    Bytes value = Bytes.utf8("sweep " + adminProcess.recorder.now());
    List<AppRecord> events = new ArrayList<>();
    for (String topic : context.lasting) {
      for (int key = 0; key < context.mix.recordContents().keys(); key++) {
        NewRecord record = new NewRecord(context.mix.recordContents().key(key), value, Map.of());
        events.add(adminProcess.recorder.eventOf(topic, record));
        adminProcess.loop.execute(() -> feed.send(topic, record));
      }
    }
    return new Sweep(
        events,
        feed::wasAllAcknowledged,
        () ->
            feed.isIdle()
                && context.groupContexts.stream()
                    .allMatch(team -> enough.test(team.billed, events)));
  }

  /**
   * Sweeps for the last time. Each group must bill those records, and each shift's readers read
   * them.
   */
  public Sweep drain() {
    Sweep last = sweep();
    context.finalRecords.addAll(last.events());
    return last;
  }

  /** The topics that the audit reads. */
  public List<String> topics() {
    return List.copyOf(context.inUse);
  }

  public Map<HandlerCase, Long> handlerCases() {
    return context.handlerCases;
  }

  public BooleanSupplier audit() {
    context.over = true;
    return new FinalRead(context, adminProcess)::isDone;
  }

  private CompletableFuture<Result<TopicDescription>> keepAll(
      String topic, TopicSettings settings) {
    TopicSettings kept = settings.withRetention(TopicSettings.UNLIMITED, TopicSettings.UNLIMITED);
    return adminProcess.recorder.retain(
        topic, kept, () -> adminProcess.keel.clusterAdmin().alterTopic(topic, old -> kept));
  }

  private BooleanSupplier forEachTopic(
      BiFunction<String, TopicSettings, CompletableFuture<Result<TopicDescription>>> call) {
    Set<String> waiting = new HashSet<>(context.lasting);
    context
        .mix
        .topics()
        .forEach(
            (topic, settings) ->
                adminProcess.loop.execute(
                    () ->
                        retryUntilOk(
                            () -> call.apply(topic, settings), () -> waiting.remove(topic))));
    return waiting::isEmpty;
  }

  private <T> void retryUntilOk(Supplier<CompletableFuture<Result<T>>> call, Runnable done) {
    adminProcess.then(call.get(), answer -> done.run(), () -> retryUntilOk(call, done));
  }
}
