package dev.keel.protocol.codec;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Prints the layout of a message and of every type that it can contain. Each line names its own
 * type and the lines are sorted, so schemas can be joined, and merged by version control.
 */
final class Schema {
  private final Set<Class<?>> declared = new HashSet<>();
  private final SortedSet<String> lines = new TreeSet<>();

  private Schema() {}

  static String of(Shape root) {
    Schema schema = new Schema();
    var unused = root.describe(schema);
    return String.join("\n", schema.lines) + "\n";
  }

  static String nameOf(Class<?> type) {
    return type.getName().replace("dev.keel.", "").replace('$', '.');
  }

  /** Returns the type's name. The first time, it also has the type's members added. */
  String declare(Class<?> type, String kind, Runnable addMembers) {
    if (declared.add(type)) {
      lines.add(nameOf(type) + " - " + kind);
      addMembers.run();
    }
    return nameOf(type);
  }

  void addMember(Class<?> owner, long tag, String member) {
    lines.add(String.format(Locale.ROOT, "%s %03d %s", nameOf(owner), tag, member));
  }
}
