package dev.keel.protocol.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AccessListTest {
  private static final List<AccessRule> MANY_RULES =
      IntStream.range(0, AccessPolicy.MAX_RULES)
          .mapToObj(i -> AccessRule.topics(Right.PRODUCE, "t" + i))
          .toList();

  @Test
  void pagesFromPeersOfAnyAgeGiveTheRootsListAndNeverBringATokenBack() {
    var random = new Random(1);
    List<AccessList> history = new ArrayList<>(List.of(AccessList.EMPTY));
    for (int i = 0; i < 100; i++) {
      AccessList last = history.getLast();
      history.add(
          i > 0 && random.nextInt(3) == 0
              ? last.withRevoked(random.nextLong(last.created()) + 1)
              : last.withToken(
                  Bytes.utf8("hash " + i), new AccessPolicy("token-" + i, MANY_RULES, 0)));
    }
    AccessList root = history.getLast();
    AccessList copy = AccessList.EMPTY;

    while (copy.version().lacksSomeOf(root.version())) {
      AccessList before = copy;
      AccessList peer = history.get(random.nextInt(history.size()));
      copy = copy.merge(peer.pageAfter(random.nextLong(root.created())));
      assertThat(copy.tokens())
          .noneMatch(token -> before.isRevoked(token.id()) || peer.isRevoked(token.id()));
    }

    assertThat(copy).isEqualTo(root);
    assertThat(root.pageAfter(0).tokens()).hasSize(5);
  }
}
