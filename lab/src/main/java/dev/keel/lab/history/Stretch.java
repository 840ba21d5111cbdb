package dev.keel.lab.history;

import dev.keel.lab.history.Operation.Fetch;
import dev.keel.lab.history.Trail.Receipt;
import java.util.ArrayList;
import java.util.List;

/**
 * Neighbouring records of one key that one member received in one generation.
 *
 * @param first the fetch that gave the first of them
 * @param billed the position up to which the member's ok commits cover them, or 0 if none does
 */
record Stretch(Call first, long generation, int from, int to, int billed) {
  /** Cuts what a member received of a key, of which its commits cover {@code covered} in all. */
  static List<Stretch> cut(List<Receipt> receipts, int covered) {
    List<Stretch> stretches = new ArrayList<>();
    for (Receipt receipt : receipts) {
      Fetch fetch = (Fetch) receipt.page();
      int to = receipt.position() + 1;
      Stretch one =
          new Stretch(
              fetch.call(),
              fetch.generation().value(),
              receipt.position(),
              to,
              receipt.ordinal() < covered ? to : 0);
      boolean joins =
          !stretches.isEmpty()
              && one.continues(stretches.getLast())
              && one.generation == stretches.getLast().generation;
      stretches.add(joins ? stretches.removeLast().plus(one) : one);
    }
    return stretches;
  }

  boolean sameMember(Stretch other) {
    return first.client().equals(other.first.client());
  }

  /** Whether the member read straight on, and so did not resume from the committed cursor. */
  boolean continues(Stretch before) {
    return sameMember(before) && from == before.to;
  }

  private Stretch plus(Stretch next) {
    return new Stretch(first, generation, from, next.to, Math.max(billed, next.billed));
  }
}
