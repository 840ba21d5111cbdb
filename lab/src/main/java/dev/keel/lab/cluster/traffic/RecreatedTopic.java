package dev.keel.lab.cluster.traffic;

import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.Operation.Delete;
import dev.keel.protocol.result.Result;

/**
 * A topic that is deleted and made again under one name, while all keep using it. The last one is
 * left for the audit, so it has no retention.
 */
final class RecreatedTopic {
  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final String topic;
  private final TopicSettings settings;
  private boolean idle = true;

  RecreatedTopic(TrafficContext context, ClientProcess clientProcess) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.topic = context.mix.recreatedTopic();
    this.settings =
        context
            .mix
            .topics()
            .firstEntry()
            .getValue()
            .withRetention(TopicSettings.UNLIMITED, TopicSettings.UNLIMITED);
  }

  void run() {
    idle = false;
    context.inUse.add(topic);
    create();
  }

  /** Whether it has been made for the last time. */
  boolean isIdle() {
    return idle;
  }

  private void create() {
    clientProcess.then(
        clientProcess.recorder.retain(
            topic, settings, () -> clientProcess.keel.clusterAdmin().createTopic(topic, settings)),
        created ->
            clientProcess.loop.schedule(
                clientProcess.random.millis(500, 12_000), this::deleteUnlessCalm),
        this::create);
  }

  private void deleteUnlessCalm() {
    idle = context.calm;
    if (!idle) {
      delete();
    }
  }

  private void delete() {
    clientProcess.then(
        clientProcess.recorder.record(
            "operator",
            () -> clientProcess.keel.clusterAdmin().deleteTopic(topic),
            (call, done) -> new Delete(call, topic)),
        result -> {
          if (result instanceof Result.Ok
              || ConsumerProfile.hasFailed(result, ErrorCode.NO_SUCH_TOPIC)) {
            clientProcess.loop.schedule(clientProcess.random.micros(10, 2_000_000), this::create);
          } else {
            clientProcess.rest(this::delete);
          }
        });
  }
}
