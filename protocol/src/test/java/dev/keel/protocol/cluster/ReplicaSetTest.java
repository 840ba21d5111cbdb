package dev.keel.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaSetTest {
  private static final DiskId RESIDENT = new DiskId(3);
  private static final DiskId VISITOR = new DiskId(4);

  @Test
  void anIncarnationThatHasEndedStaysEndedWhenItsDiskJoinsAgain() {
    ReplicaSet founded = ReplicaSet.initial(List.of(new DiskId(1), new DiskId(2), RESIDENT));
    ReplicaSet joined =
        founded.with(new ReplicaMove(1, List.of(VISITOR), List.of(RESIDENT), false)).moved();
    ReplicaSet left =
        joined.with(new ReplicaMove(2, List.of(RESIDENT), List.of(VISITOR), false)).moved();

    ReplicaSet again = left.with(new ReplicaMove(3, List.of(VISITOR), List.of(RESIDENT), false));

    assertThat(again.hasEnded(founded.incarnationOf(RESIDENT).orElseThrow())).isTrue();
    assertThat(again.hasEnded(joined.incarnationOf(VISITOR).orElseThrow())).isTrue();
    assertThat(again.hasEnded(again.incarnationOf(VISITOR).orElseThrow())).isFalse();
  }
}
