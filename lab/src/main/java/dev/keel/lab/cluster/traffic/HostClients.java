package dev.keel.lab.cluster.traffic;

import dev.keel.client.ProducerOptions;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.checker.recording.MemberCalls;
import dev.keel.lab.checker.recording.RecordedMember;
import dev.keel.lab.checker.recording.StreamingMemberCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The clients of one {@link ClientProcess}, for as long as that process lives. */
public final class HostClients {
  private final ClientProcess clientProcess;
  private final List<BurstProducer> feeds = new ArrayList<>();
  private final List<SerialProducer> serialProducers = new ArrayList<>();
  private final List<RandomReader> randomReaders = new ArrayList<>();

  HostClients(TrafficContext context, ClientProcess clientProcess, List<ClientRole> roles) {
    this.clientProcess = clientProcess;
    clientProcess.loop.execute(() -> roles.forEach(role -> play(context, role)));
  }

  /** Has each feed send a few records at once. */
  public void burst() {
    clientProcess.loop.execute(
        () -> feeds.forEach(feed -> feed.burst(clientProcess.random.from(2, 10))));
  }

  /** Whether every record that was sent has had its answer. */
  public boolean isIdle() {
    return feeds.stream().allMatch(BurstProducer::isIdle)
        && serialProducers.stream().allMatch(SerialProducer::isIdle);
  }

  /** Whether each reader has got to the end. */
  public boolean hasReadAll() {
    return randomReaders.stream().allMatch(RandomReader::isDone);
  }

  private void bill(
      TrafficContext context, int group, HistoryRecorder recorder, MemberCalls calls) {
    GroupContext team = context.groupContexts.get(group);
    TokenMember.join(
        context,
        clientProcess,
        team,
        new RawConnections(clientProcess),
        () -> RecordedMember.join(recorder, calls, team.group, context.lasting),
        null);
  }

  private void play(TrafficContext context, ClientRole role) {
    switch (role) {
      case ClientRole.Feeding(Duration timeout) -> {
        feeds.add(
            new BurstProducer(
                context, clientProcess, ProducerOptions.DEFAULT.withTimeout(timeout)));
        feeds.getLast().run();
      }
      case ClientRole.Posting(ExternalPublisher externalPublisher, boolean named) -> {
        serialProducers.add(new SerialProducer(context, clientProcess, externalPublisher, named));
        serialProducers.getLast().run();
      }
      case ClientRole.Resuming(Duration timeout) ->
          play(
              context,
              new ClientRole.Posting(new NamedPublisher(clientProcess.keel, timeout), true));
      case ClientRole.Billing(int group) ->
          new LibraryMember(context, clientProcess, context.groupContexts.get(group)).join();
      case ClientRole.Subscribing(int group) ->
          SubscribedMember.join(context, clientProcess, context.groupContexts.get(group));
      case ClientRole.BillingByToken(int group) ->
          bill(
              context,
              group,
              clientProcess.recorder,
              new StreamingMemberCalls(clientProcess.keel.groupCalls()));
      case ClientRole.BillingThrough(int group, MemberCalls calls) ->
          bill(context, group, clientProcess.probes, calls);
      case ClientRole.Browsing() -> {
        randomReaders.add(new RandomReader(context, clientProcess));
        randomReaders.getLast().browse();
      }
    }
  }
}
