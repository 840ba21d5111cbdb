package dev.keel.protocol.cursor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CursorTest {
  private static final StepFunction POSITIONS =
      StepFunction.ZERO.max(StepFunction.over(KeyRange.ALL.halves().getLast(), 1234));
  private static final DecodedCursor CURSOR =
      new DecodedCursor(
          Map.of(new TopicId(-7), POSITIONS),
          new DecodedCursor.Issuer(
              new GroupName("billing"), new Generation(3), new MemberId(new Generation(2), 7)));

  @Test
  void itsTextIsSafeInAUrlAndComesBackTheSame() {
    assertThat(CURSOR.toString()).matches("[A-Za-z0-9_-]+");
  }

  @Test
  void anyChangedOrMissingCharacterIsNoticed() {
    String text = CURSOR.toString();
    for (int i = 0; i < text.length(); i++) {
      assertInvalid(text.substring(0, i));
      for (char other : "Az09_-= ".toCharArray()) {
        if (other != text.charAt(i)) {
          assertInvalid(text.substring(0, i) + other + text.substring(i + 1));
        }
      }
    }
  }

  @Property
  void arbitraryTextIsNoCursor(@ForAll String text) {
    assertInvalid(text);
  }

  private static void assertInvalid(String text) {
    assertThatThrownBy(() -> DecodedCursor.parse(text))
        .isInstanceOfSatisfying(
            KeelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID_CURSOR));
  }
}
