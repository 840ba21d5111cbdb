package dev.keel.lab.formats;

import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The text of a schema, by type. {@code formats/README.md} describes the lines. */
final class ParsedSchema {
  /** A record's field, a sealed interface's variant, or an enum's constant, which has no type. */
  record Member(String name, String type) {}

  static final class Definition {
    final SortedMap<Integer, Member> members = new TreeMap<>();
    String kind = "";
    String reply = "";
  }

  final SortedSet<String> roots = new TreeSet<>();
  private final Map<String, Definition> definitions = new TreeMap<>();

  ParsedSchema(String text) {
    // Skips the markers of a merge conflict, so that accepting also resolves one.
    text.lines()
        .filter(line -> line.matches("\\S+ (-|\\d+) .+"))
        .forEach(line -> add(line.split(" ", -1)));
  }

  Definition get(String type) {
    return definitions.computeIfAbsent(type, unused -> new Definition());
  }

  /** Whether a reader has a value for a field of this type that is missing. */
  boolean hasDefault(String type) {
    return type.matches(".*[?>]|[^.]*")
        || (get(type).kind.equals("enum") && get(type).members.containsKey(0));
  }

  private void add(String[] words) {
    Definition owner = get(words[0]);
    if (!words[1].equals("-")) {
      String type = words.length > 3 ? words[3] : words[2].contains(".") ? words[2] : "";
      owner.members.put(Integer.valueOf(words[1]), new Member(words[2], type));
    } else if (words[2].equals("root")) {
      roots.add(words[0]);
    } else if (words[2].equals("reply")) {
      owner.reply = words[3];
    } else {
      owner.kind = words[2];
    }
  }
}
