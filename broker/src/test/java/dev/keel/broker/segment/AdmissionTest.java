package dev.keel.broker.segment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionTest {
  private boolean overloaded = true;
  private final Admission admission = new Admission(() -> overloaded);

  @Test
  void aStoreThatNeverHasRoomAdmitsNothing() {
    assertThat(admission.admitProduce()).isFalse();
    assertThat(admission.admitCopy()).isFalse();
    assertThat(admission.admitProduce()).isFalse();
  }

  @Test
  void aProducerThatACopyGotAheadOfIsOwedOneBatch() {
    assertThat(admission.admitProduce()).isFalse();
    overloaded = false;
    assertThat(admission.admitCopy()).isTrue();
    overloaded = true;

    assertThat(admission.admitProduce()).isTrue();
    assertThat(admission.admitProduce()).isFalse();
  }
}
