package dev.keel.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteBufferTest {
  private static final int PAGE_BYTES = 16;

  private final WriteBuffer writeBuffer = new WriteBuffer(PAGE_BYTES);

  @Test
  void pagesThatOnlyABurstNeededAreLetGoAndThoseInSteadyUseAreKept() {
    pass(100);
    writeBuffer.dropIdlePages();
    assertThat(writeBuffer.sparePages()).isEqualTo(100);

    for (int period = 0; period < 3; period++) {
      pass(10);
      writeBuffer.dropIdlePages();
      assertThat(writeBuffer.sparePages()).isEqualTo(10);
    }
  }

  private void pass(int pages) {
    writeBuffer.put(new byte[pages * PAGE_BYTES], 0, pages * PAGE_BYTES);
    writeBuffer.releaseBelow(writeBuffer.end());
  }
}
