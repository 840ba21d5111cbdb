package dev.keel.lab.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.keel.protocol.Tag;
import dev.keel.protocol.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaComparisonTest {
  enum Color {
    @Tag(0)
    RED,
    @Tag(1)
    BLUE
  }

  enum Hue {
    @Tag(1)
    AZURE,
    @Tag(0)
    CRIMSON
  }

  enum MoreColors {
    @Tag(0)
    RED,
    @Tag(1)
    BLUE,
    @Tag(2)
    GREEN
  }

  enum SwappedColors {
    @Tag(1)
    RED,
    @Tag(0)
    BLUE
  }

  sealed interface Shape {
    @Tag(1)
    record Dot(int size) implements Shape {}
  }

  sealed interface Figure {
    @Tag(1)
    record Point(int width) implements Figure {}
  }

  sealed interface MoreShapes {
    @Tag(1)
    record Dot(int size) implements MoreShapes {}

    @Tag(2)
    record Line() implements MoreShapes {}
  }

  sealed interface Retagged {
    @Tag(2)
    record Dot(int size) implements Retagged {}
  }

  sealed interface Retyped {
    @Tag(1)
    record Dot(String size) implements Retyped {}
  }

  record Id(long value) {}

  record Key(long value) {}

  record Base(Id from, Id to, Color color, List<Shape> shapes) {}

  record AllRenamed(Key first, Key last, Hue hue, List<Figure> figures) {}

  record NewScalar(Id from, Id to, Color color, List<Shape> shapes, long extra) {}

  record NewNullable(Id from, Id to, Color color, List<Shape> shapes, @Nullable Id extra) {}

  record NewConstant(Id from, Id to, MoreColors color, List<Shape> shapes) {}

  record NewVariant(Id from, Id to, Color color, List<MoreShapes> shapes) {}

  record NewRequired(Id from, Id to, Color color, List<Shape> shapes, Id extra) {}

  record FieldGone(Id from, Id to, Color color) {}

  record FieldsSwapped(Id to, Id from, Color color, List<Shape> shapes) {}

  record NowNullable(Id from, Id to, @Nullable Color color, List<Shape> shapes) {}

  record ConstantsSwapped(Id from, Id to, SwappedColors color, List<Shape> shapes) {}

  record VariantRetagged(Id from, Id to, Color color, List<Retagged> shapes) {}

  record DeepTypeChanged(Id from, Id to, Color color, List<Retyped> shapes) {}

  static final class HiddenRoot {
    Codec<?> codecOf(Class<?> type) {
      return Codec.of(type);
    }
  }

  @Test
  void newNamesAreOnlyARename() {
    assertThat(changeTo(AllRenamed.class)).isEqualTo(Compatibility.RENAMED_ONLY);
  }

  @ParameterizedTest
  @ValueSource(classes = {NewScalar.class, NewNullable.class, NewConstant.class, NewVariant.class})
  void anAdditionIsCompatible(Class<?> changed) {
    assertThat(changeTo(changed)).isEqualTo(Compatibility.COMPATIBLE);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        NewRequired.class,
        FieldGone.class,
        FieldsSwapped.class,
        NowNullable.class,
        ConstantsSwapped.class,
        VariantRetagged.class,
        DeepTypeChanged.class
      })
  void anyOtherChangeIsIncompatible(Class<?> changed) {
    assertThat(changeTo(changed)).isEqualTo(Compatibility.INCOMPATIBLE);
  }

  @Test
  void aRootMayBeAddedButNotRemoved() {
    String one = schemaOf(Base.class);
    String two = schemaOf(Base.class, Id.class);

    assertThat(SchemaComparison.of(one, two).compatibility()).isEqualTo(Compatibility.COMPATIBLE);
    assertThat(SchemaComparison.of(two, one).compatibility()).isEqualTo(Compatibility.INCOMPATIBLE);
  }

  @Test
  void anotherReplyTypeIsIncompatible() throws Exception {
    String pinned = PinnedFile.named("schema.txt").read();
    String changed = pinned.replaceFirst(" - reply \\S+", " - reply protocol.wire.Frame");

    assertThat(SchemaComparison.of(pinned, changed).compatibility())
        .isEqualTo(Compatibility.INCOMPATIBLE);
  }

  @Test
  void aCodecWhoseTypeCannotBeFoundIsRefused() {
    JavaClass user = new ClassFileImporter().importClass(HiddenRoot.class);

    assertThatThrownBy(() -> ShippedSchema.rootsIn(user)).hasMessageContaining("class literal");
  }

  private static Compatibility changeTo(Class<?> changed) {
    return SchemaComparison.of(schemaOf(Base.class), schemaOf(changed)).compatibility();
  }

  private static String schemaOf(Class<?>... roots) {
    return String.join("\n", ShippedSchema.linesOf(List.of(roots)));
  }
}
