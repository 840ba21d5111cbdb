package dev.keel.lab.architecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.lang.ArchCondition;
import com.tngtech.archunit.lang.ConditionEvents;
import com.tngtech.archunit.lang.SimpleConditionEvent;
import java.util.List;
import java.util.Map;

/**
 * Which parts of the lab may use which. The benchmark shares only the rules for one key with the
 * checker, and the cluster tests take from the benchmark only the means to run real brokers.
 */
final class LabDependencies extends ArchCondition<JavaClass> {
  private static final String ROOT = "dev.keel.lab.";
  private static final Map<String, List<String>> MAY_USE =
      Map.of(
          "fault", List.of(),
          "checker", List.of(),
          "benchmark", List.of("fault", "checker.rules"),
          "cluster",
              List.of("fault", "checker", "benchmark.fleet", "benchmark.keel", "benchmark.system"),
          "cli", List.of("fault", "checker", "benchmark", "cluster"));

  LabDependencies() {
    super("use only the parts of the lab below their own");
  }

  @Override
  public void check(JavaClass type, ConditionEvents events) {
    String part = type.getName().substring(ROOT.length()).replaceFirst("\\..*", "");
    for (var dependency : type.getDirectDependenciesFromSelf()) {
      String used = dependency.getTargetClass().getBaseComponentType().getName();
      if (used.startsWith(ROOT) && !mayUse(part, used)) {
        events.add(SimpleConditionEvent.violated(dependency, dependency.getDescription()));
      }
    }
  }

  private static boolean mayUse(String part, String used) {
    return isIn(part, used)
        || MAY_USE.getOrDefault(part, List.of()).stream().anyMatch(other -> isIn(other, used));
  }

  private static boolean isIn(String labPackage, String className) {
    return className.startsWith(ROOT + labPackage + ".");
  }
}
