package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.ClientOptions;
import dev.keel.common.KeelException;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.wire.Frame;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SecretHidingTest {
  private final AccessSecret secret = AccessSecret.generate(7, new Random(1));
  private final String key = secret.reveal().substring("keel_7_".length());

  @Test
  void noTextOfTheOptionsOrOfAFrameShowsTheToken() {
    assertThat(ClientOptions.DEFAULT.withAccessToken(secret.reveal()).toString())
        .doesNotContain(key);
    assertThat(new Frame.Hello(null, null, VersionRange.PROTOCOL, secret).toString())
        .contains("keel_7_")
        .doesNotContain(key);
  }

  @Test
  void aMistypedTokenIsNotQuoted() {
    assertThatThrownBy(() -> ClientOptions.DEFAULT.withAccessToken(secret.reveal() + "x"))
        .isInstanceOf(KeelException.class)
        .hasMessageNotContaining(key);
  }
}
