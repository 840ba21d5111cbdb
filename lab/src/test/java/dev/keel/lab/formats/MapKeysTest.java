package dev.keel.lab.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.topic.TopicName;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client can choose ids and names that share one hash code. A hash table searches those in
 * logarithmic time only if their class is declared comparable to itself.
 */
class MapKeysTest {
  private static final Pattern KEY = Pattern.compile("map<([\\w.]+)");
  private static final Set<String> COMPARABLE_SCALARS =
      Set.of("bool", "sint32", "sint64", "string");

  @Test
  void theKeyOfEveryDecodedMapIsComparable() throws Exception {
    List<String> keys =
        KEY.matcher(ShippedSchema.current())
            .results()
            .map(key -> key.group(1))
            .filter(key -> !COMPARABLE_SCALARS.contains(key))
            .distinct()
            .toList();

    assertThat(keys).isNotEmpty().allSatisfy(key -> theKeyIsComparable(classOf(key)));
  }

  /** These are no keys on the wire, but brokers keep them in hash tables. */
  @ParameterizedTest
  @ValueSource(classes = {TopicName.class, GroupName.class, MemberId.class, MemberRef.class})
  void theKeyIsComparable(Class<?> key) {
    assertThat(key.getGenericInterfaces())
        .extracting(Type::getTypeName)
        .contains("java.lang.Comparable<" + key.getName() + ">");
  }

  private static Class<?> classOf(String nameInSchema) throws ClassNotFoundException {
    return Class.forName("dev.keel." + nameInSchema.replaceAll("([A-Z]\\w*)\\.", "$1\\$"));
  }
}
