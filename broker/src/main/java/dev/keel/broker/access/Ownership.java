package dev.keel.broker.access;

import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import dev.keel.protocol.wire.TopicRequest.CreateTopic;
import dev.keel.protocol.wire.TopicRequest.ElectListener;
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.protocol.wire.TopicRequest.MarkStored;
import dev.keel.protocol.wire.TopicRequest.NoteBatch;
import org.jspecify.annotations.Nullable;

/**
 * Gives each owner of access tokens its own producer identities. Whoever could send under another's
 * could have that producer's next records dropped as duplicates. It also names the owner in the
 * requests that take a share of a vnode.
 */
final class Ownership {
  private Ownership() {}

  @SuppressWarnings("unchecked") // Each case gives a request of its own type.
  static <R> Request<R> apply(@Nullable String owner, Request<R> request) {
    if (owner == null) {
      return request;
    }
    Request<?> owned =
        switch (request) {
          case Produce produce -> produce.from(owned(produce.producer(), owner));
          case Locate(var topic, var id, var from, var suspects, var producer, var group, var epoch)
              when producer != null ->
              new Locate(topic, id, from, suspects, owned(producer, owner), group, epoch);
          case ClaimName claim ->
              new ClaimName(
                  claim.topic(), owned(claim.name(), owner), claim.first(), claim.rules(), owner);
          case CreateTopic create ->
              new CreateTopic(create.topic(), create.settings(), create.deletions(), owner);
          case Join join -> join.by(owner);
          case MarkStored(var topic, var name, var claim, long below, var evidence) ->
              new MarkStored(topic, owned(name, owner), claim, below, evidence);
          case NoteBatch(var topic, var name, var batch, long incarnation) ->
              new NoteBatch(topic, owned(name, owner), batch, incarnation);
          case ElectListener elect ->
              new ElectListener(
                  elect.topic(),
                  owned(elect.name(), owner),
                  elect.candidate(),
                  elect.condition(),
                  owner);
          default -> request;
        };
    return (Request<R>) owned;
  }

  /** {@link RequiredRights} keeps a republisher's identity for the topic's administrators. */
  private static ProducerId owned(ProducerId id, String owner) {
    return id.isRepublisher() ? id : id.ownedBy(owner);
  }
}
