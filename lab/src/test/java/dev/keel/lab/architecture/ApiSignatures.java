package dev.keel.lab.architecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.lang.ArchCondition;
import com.tngtech.archunit.lang.ConditionEvents;
import com.tngtech.archunit.lang.SimpleConditionEvent;
import java.util.Set;
import java.util.stream.Stream;

/** The supertypes and public members of an API class name no Keel type from outside the API. */
final class ApiSignatures extends ArchCondition<JavaClass> {
  private static final Set<String> API = Set.of("dev.keel.client", "dev.keel.common");

  ApiSignatures() {
    super("name only API types in their public signatures");
  }

  static boolean isApi(JavaClass type) {
    return API.contains(type.getPackageName()) && type.getModifiers().contains(JavaModifier.PUBLIC);
  }

  @Override
  public void check(JavaClass type, ConditionEvents events) {
    Stream.concat(type.getSuperclass().stream(), type.getInterfaces().stream())
        .forEach(parent -> check(type.getName(), parent.getAllInvolvedRawTypes(), events));
    type.getMembers().stream()
        .filter(member -> member.getModifiers().contains(JavaModifier.PUBLIC))
        .forEach(member -> check(member.getFullName(), member.getAllInvolvedRawTypes(), events));
  }

  private static void check(String signature, Set<JavaClass> named, ConditionEvents events) {
    for (JavaClass type : named) {
      if (type.getName().startsWith("dev.keel.") && !API.contains(type.getPackageName())) {
        events.add(SimpleConditionEvent.violated(type, signature + " names " + type.getName()));
      }
    }
  }
}
