package dev.keel.protocol.access;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.common.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The access tokens that the root group has committed, as far as one broker knows them.
 *
 * <p>A token is created once, revoked once and never changed. So both parts of a list only grow,
 * and lists from any peers can be merged in any order without bringing a revoked token back.
 *
 * @param created every token up to this id is in {@code tokens} or in {@code revoked}
 * @param revoked one bit for each id, as in a {@link BitSet}
 * @param tokens those that are not revoked, by rising id
 */
public record AccessList(long created, Bytes revoked, List<AccessToken> tokens) {
  public static final AccessList EMPTY = new AccessList(0, Bytes.EMPTY, List.of());

  /** Keeps a page of tokens to about 100 KB at most, so that it delays no probe. */
  private static final int RULES_PER_PAGE = 500;

  /**
   * How many creations and revocations a list holds.
   *
   * @param digest of the revocations. Two lists may have as many, but not the same, if one has a
   *     revocation that the root's recovery never heard of
   */
  public record Version(long created, long revoked, int digest) {
    public static final Version NONE = new Version(0, 0, 0);

    public boolean lacksSomeOf(Version other) {
      return created < other.created || lacksRevocationsOf(other);
    }

    public boolean lacksRevocationsOf(Version other) {
      return revoked < other.revoked || (revoked == other.revoked && digest != other.digest);
    }
  }

  /**
   * A page of the tokens with ids above {@code after} and up to {@code created}, and all the
   * revocations.
   */
  public record Update(long after, long created, Bytes revoked, List<AccessToken> tokens) {}

  public Version version() {
    BitSet bits = bits(revoked);
    return new Version(
        created,
        bits.cardinality(),
        bits.isEmpty() ? 0 : Hashing.xxh3_64().hashBytesToInt(bits.toByteArray()));
  }

  public boolean isRevoked(long id) {
    return id >= 0
        && id / Byte.SIZE < revoked.length()
        && (revoked.array()[revoked.offset() + (int) (id / Byte.SIZE)] & (1 << (id % Byte.SIZE)))
            != 0;
  }

  public Optional<AccessToken> findByHash(Bytes hash) {
    return tokens.stream().filter(token -> token.hash().equals(hash)).findFirst();
  }

  public boolean hasRevokedAbove(long id) {
    return bits(revoked).length() - 1 > id;
  }

  public AccessList withToken(Bytes hash, AccessPolicy policy) {
    long id = created + 1;
    return merge(new Update(created, id, Bytes.EMPTY, List.of(new AccessToken(id, hash, policy))));
  }

  public AccessList withRevoked(long id) {
    BitSet one = new BitSet();
    one.set(Math.toIntExact(id));
    return merge(new Update(created, created, Bytes.wrap(one.toByteArray()), List.of()));
  }

  /** The list in which the next {@code count} ids count as revoked, and so are never given out. */
  public AccessList withIdsSkipped(int count) {
    BitSet skipped = new BitSet();
    skipped.set(Math.toIntExact(created + 1), Math.toIntExact(created + 1 + count));
    return merge(
        new Update(created, created + count, Bytes.wrap(skipped.toByteArray()), List.of()));
  }

  /** The next page for a list that has the tokens up to {@code after}. */
  public Update pageAfter(long after) {
    List<AccessToken> page = new ArrayList<>();
    int rules = 0;
    for (AccessToken token : tokens) {
      if (rules >= RULES_PER_PAGE) {
        return new Update(after, token.id() - 1, revoked, page);
      }
      if (token.id() > after) {
        page.add(token);
        rules += token.policy().rules().size();
      }
    }
    return new Update(after, created, revoked, page);
  }

  public Update asUpdate() {
    return new Update(0, created, revoked, tokens);
  }

  /** A page that would leave a gap gives only its revocations. */
  public AccessList merge(Update update) {
    BitSet allRevoked = bits(revoked);
    allRevoked.or(bits(update.revoked()));
    long reached = update.after() <= created ? Math.max(created, update.created()) : created;
    return new AccessList(
        reached,
        Bytes.wrap(allRevoked.toByteArray()),
        Stream.concat(
                tokens.stream(),
                update.tokens().stream()
                    .filter(token -> token.id() > created && token.id() <= reached))
            .filter(token -> !allRevoked.get(Math.toIntExact(token.id())))
            .toList());
  }

  private static BitSet bits(Bytes bytes) {
    return BitSet.valueOf(bytes.buffer());
  }
}
