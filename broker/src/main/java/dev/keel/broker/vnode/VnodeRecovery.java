package dev.keel.broker.vnode;

import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.recovery.ArcRebuild;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes a vnode's recovery, for one term of its leader: rebuilds the topics from their copies,
 * and then lets the vnode serve. After any failure it begins again, and so does the next leader.
 */
final class VnodeRecovery implements Leadership<TopicCommand, Done> {
  private static final Logger LOG = LoggerFactory.getLogger(VnodeRecovery.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ControlContext context;
  private final VnodeId vnode;
  private final Leadership<VnodeCommand, Done> leadership;
  private final VnodeState state;
  private final Runnable onRecovered;
  private boolean resigned;

  VnodeRecovery(
      ControlContext context,
      VnodeId vnode,
      Leadership<VnodeCommand, Done> leadership,
      VnodeState state,
      Runnable onRecovered) {
    this.context = context;
    this.vnode = vnode;
    this.leadership = leadership;
    this.state = state;
    this.onRecovered = onRecovered;
    context.loop().execute(this::attempt);
  }

  void resign() {
    resigned = true;
  }

  @Override
  public Term term() {
    return leadership.term();
  }

  @Override
  public void propose(TopicCommand command, Callback<Done> done) {
    leadership.propose(new VnodeCommand.ForTopics(command, state.arcVersion()), done);
  }

  @Override
  public void readIndex(Callback<Term> done) {
    leadership.readIndex(done);
  }

  private void attempt() {
    if (resigned) {
      return;
    }
    Callback<Done> ended = Callback.of(done -> end(), this::retry);
    var topics =
        new TopicContext(
            context.loop(),
            context.self(),
            vnode,
            this,
            state.topics(),
            context.replicas(),
            context.retries(),
            context.events(),
            context.view());
    new ArcRebuild(topics, state.lastHash(), state.lastTerm(), () -> resigned)
        .run(
            ended.delegateFailure(
                rebuilt -> leadership.propose(new VnodeCommand.EndRecovery(), ended)));
  }

  private void retry(Failure failure) {
    if (!resigned) {
      LOG.warn("The recovery of {} begins again. {}", vnode, failure.message());
      context.loop().schedule(RETRY_DELAY, this::attempt);
    }
  }

  private void end() {
    if (!resigned) {
      LOG.info(
          "The recovery of {} is complete, with {} topics and {} groups.",
          vnode,
          state.topics().all().size(),
          state.groups().all().size());
      onRecovered.run();
    }
  }
}
