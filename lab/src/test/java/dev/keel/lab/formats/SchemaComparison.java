package dev.keel.lab.formats;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Compares two schemas by walking both from their roots, by tags and not by names. */
final class SchemaComparison {
  private static final Pattern WRAPPER_NAME = Pattern.compile("[\\w.]+(?=\\()");
  private static final Pattern TYPE_NAME = Pattern.compile("\\w+(\\.\\w+)+");

  private final ParsedSchema pinned;
  private final ParsedSchema current;
  private final Set<List<String>> compared = new HashSet<>();
  private final SortedSet<String> findings = new TreeSet<>();
  private Compatibility worst = Compatibility.RENAMED_ONLY;

  private SchemaComparison(ParsedSchema pinned, ParsedSchema current) {
    this.pinned = pinned;
    this.current = current;
  }

  static FormatChange of(String pinned, String current) {
    var comparison = new SchemaComparison(new ParsedSchema(pinned), new ParsedSchema(current));
    comparison.compareRoots();
    return new FormatChange(comparison.worst, List.copyOf(comparison.findings));
  }

  private void compareRoots() {
    SortedSet<String> added = new TreeSet<>(current.roots);
    added.removeAll(pinned.roots);
    for (String root : pinned.roots) {
      if (current.roots.contains(root)) {
        compareDefinitions(root, root);
      } else if (added.isEmpty()) {
        report(Compatibility.INCOMPATIBLE, "root " + root + " is gone");
      } else {
        // A root has no tag, so a renamed one is taken to be the new root that is most like it.
        String renamed =
            added.stream().min(Comparator.comparing(each -> tryPairing(root, each))).orElseThrow();
        added.remove(renamed);
        compareDefinitions(root, renamed);
      }
    }
    added.forEach(root -> report(Compatibility.COMPATIBLE, "root " + root + " is new"));
  }

  private Compatibility tryPairing(String was, String is) {
    var trial = new SchemaComparison(pinned, current);
    trial.compareDefinitions(was, is);
    return trial.worst;
  }

  private void compareDefinitions(String wasName, String name) {
    if (!compared.add(List.of(wasName, name))) {
      return;
    }
    ParsedSchema.Definition was = pinned.get(wasName);
    ParsedSchema.Definition is = current.get(name);
    if (!was.kind.equals(is.kind)) {
      report(Compatibility.INCOMPATIBLE, name + " was a " + was.kind + " and is a " + is.kind);
      return;
    }
    compareTypes(name + "'s reply", was.reply, is.reply);
    was.members.forEach(
        (tag, old) -> {
          String where = name + " " + tag + " (" + old.name() + ")";
          ParsedSchema.Member now = is.members.get(tag);
          if (now == null) {
            report(Compatibility.INCOMPATIBLE, where + " is gone");
          } else if (!now.name().equals(old.name())
              && is.members.values().stream().anyMatch(other -> other.name().equals(old.name()))) {
            // Two members of one type can swap places and leave the layout as it was.
            report(Compatibility.INCOMPATIBLE, where + " has moved to another tag");
          } else {
            compareTypes(where, old.type(), now.type());
          }
        });
    is.members.forEach(
        (tag, now) -> {
          if (!was.members.containsKey(tag)) {
            String where = name + " " + tag + " (" + now.name() + ")";
            if (is.kind.equals("record") && !current.hasDefault(now.type())) {
              report(
                  Compatibility.INCOMPATIBLE,
                  where + " is new and has no default: make it @Nullable");
            } else {
              report(Compatibility.COMPATIBLE, where + " is new");
            }
          }
        });
  }

  private void compareTypes(String where, String was, String is) {
    if (!layoutOf(was).equals(layoutOf(is))) {
      report(Compatibility.INCOMPATIBLE, where + " was " + was + " and is " + is);
      return;
    }
    List<String> wasNamed = namedTypesIn(was);
    List<String> named = namedTypesIn(is);
    for (int i = 0; i < named.size(); i++) {
      compareDefinitions(wasNamed.get(i), named.get(i));
    }
  }

  private static String layoutOf(String type) {
    return TYPE_NAME.matcher(type).replaceAll("@");
  }

  private static List<String> namedTypesIn(String type) {
    return TYPE_NAME
        .matcher(WRAPPER_NAME.matcher(type).replaceAll(""))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  private void report(Compatibility compatibility, String finding) {
    worst = compatibility.compareTo(worst) > 0 ? compatibility : worst;
    findings.add(compatibility.name().toLowerCase(Locale.ROOT) + ": " + finding);
  }
}
