package dev.keel.lab.architecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.lang.ArchCondition;
import com.tngtech.archunit.lang.ConditionEvents;
import com.tngtech.archunit.lang.SimpleConditionEvent;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds classes that share a simple name, so that a name in a log or a document means one class.
 */
final class UniqueSimpleNames extends ArchCondition<JavaClass> {
  private final Map<String, JavaClass> seen = new HashMap<>();

  UniqueSimpleNames() {
    super("have unique simple names");
  }

  @Override
  public void init(Collection<JavaClass> all) {
    seen.clear();
  }

  @Override
  public void check(JavaClass type, ConditionEvents events) {
    JavaClass other = seen.putIfAbsent(type.getSimpleName(), type);
    if (other != null) {
      events.add(
          SimpleConditionEvent.violated(
              type, type.getName() + " has the same name as " + other.getName()));
    }
  }
}
