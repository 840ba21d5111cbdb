package dev.keel.lab.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.keel.common.Bytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ArchitectureTest {
  private static final JavaClasses KEEL =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.keel");

  @ParameterizedTest
  @EnumSource(ArchitectureRule.class)
  void keelKeeps(ArchitectureRule rule) {
    assertThat(KEEL.contain(Bytes.class)).as("the other modules' classes were found").isTrue();
    assertThat(rule.breachesIn(KEEL)).isEmpty();
  }
}
