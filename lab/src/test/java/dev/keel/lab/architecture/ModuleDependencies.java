package dev.keel.lab.architecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.lang.ArchCondition;
import com.tngtech.archunit.lang.ConditionEvents;
import com.tngtech.archunit.lang.SimpleConditionEvent;
import java.util.Map;
import java.util.Set;

/** Which modules may use which. Maven alone would let each use all that those below it use. */
final class ModuleDependencies extends ArchCondition<JavaClass> {
  private static final String ROOT = "dev.keel.";
  private static final Map<String, Set<String>> MAY_USE =
      Map.ofEntries(
          Map.entry("protocol", Set.of()),
          Map.entry("runtime", Set.of("protocol")),
          Map.entry("simulator", Set.of("protocol", "runtime")),
          Map.entry("storage", Set.of("protocol", "runtime")),
          Map.entry("raft", Set.of("protocol")),
          Map.entry("broker", Set.of("protocol", "runtime", "storage", "raft")),
          Map.entry("client", Set.of("protocol", "runtime")),
          Map.entry("gateway", Set.of("protocol", "runtime", "client")),
          Map.entry("example", Set.of("protocol", "client")),
          Map.entry("kafka", Set.of("protocol", "runtime", "client", "gateway")),
          Map.entry(
              "cli",
              Set.of("kafka", "protocol", "runtime", "storage", "broker", "client", "gateway")));

  ModuleDependencies() {
    super("use only the modules below their own");
  }

  @Override
  public void check(JavaClass type, ConditionEvents events) {
    for (var dependency : type.getDirectDependenciesFromSelf()) {
      JavaClass target = dependency.getTargetClass().getBaseComponentType();
      if (target.getName().startsWith(ROOT) && !mayUse(moduleOf(type), moduleOf(target))) {
        events.add(SimpleConditionEvent.violated(dependency, dependency.getDescription()));
      }
    }
  }

  private static boolean mayUse(String user, String used) {
    return user.equals(used)
        || user.equals("lab")
        || MAY_USE.getOrDefault(user, Set.of()).contains(used);
  }

  private static String moduleOf(JavaClass type) {
    String top = type.getName().substring(ROOT.length()).replaceFirst("\\..*", "");
    return top.equals("common") ? "protocol" : top;
  }
}
