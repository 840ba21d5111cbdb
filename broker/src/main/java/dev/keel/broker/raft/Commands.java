package dev.keel.broker.raft;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.Term;
import java.util.List;

/**
 * What one entry of the log holds.
 *
 * @param term that of the {@link Leadership} which proposed them
 */
record Commands(Term term, List<Bytes> encoded) {
  /** The entry with which each term begins. */
  static final Commands NONE = new Commands(Term.NONE, List.of());

  long bytes() {
    long bytes = 0;
    for (Bytes command : encoded) {
      bytes += command.length();
    }
    return bytes;
  }

  /** A copy that does not keep alive the whole frame or file that these were read from. */
  Commands detached() {
    return new Commands(term, encoded.stream().map(each -> Bytes.wrap(each.toArray())).toList());
  }
}
