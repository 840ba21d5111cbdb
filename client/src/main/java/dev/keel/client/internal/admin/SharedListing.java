package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.VnodeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Runs one {@link NameListing} at a time, however many of a gateway's callers ask. Those who ask
 * during one share the next, so nobody's answer is older than the question.
 */
final class SharedListing {
  private final ClientSession session;
  private final BiFunction<VnodeId, Long, VnodeRequest<VnodeRequest.Listing>> request;
  private final List<Callback<List<String>>> waiting = new ArrayList<>();
  private boolean underWay;

  SharedListing(
      ClientSession session,
      BiFunction<VnodeId, Long, VnodeRequest<VnodeRequest.Listing>> request) {
    this.session = session;
    this.request = request;
  }

  void list(Callback<List<String>> done) {
    waiting.add(done);
    beginNext();
  }

  private void beginNext() {
    if (!underWay && !waiting.isEmpty()) {
      underWay = true;
      List<Callback<List<String>>> askers = List.copyOf(waiting);
      waiting.clear();
      new NameListing<>(
              session, request, listings -> finish(askers, listings.map(SharedListing::merge)))
          .begin();
    }
  }

  /** A parent that answered just before its split lists its child's names too. */
  private static List<String> merge(List<VnodeRequest.Listing> listings) {
    return listings.stream()
        .flatMap(listing -> listing.names().stream())
        .distinct()
        .sorted()
        .toList();
  }

  private void finish(List<Callback<List<String>>> askers, Result<List<String>> names) {
    underWay = false;
    askers.forEach(done -> done.complete(names));
    beginNext();
  }
}
