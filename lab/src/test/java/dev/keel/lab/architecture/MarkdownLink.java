package dev.keel.lab.architecture;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A relative link in a document. {@code anchor} is empty for a link to a whole file. */
public record MarkdownLink(Path source, Path target, String anchor) {
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\((?![a-z]+:)([^)#\\s]*)(?:#([^)\\s]+))?\\)");

  public static List<Path> documentsUnder(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  public static List<MarkdownLink> brokenAmong(List<Path> documents) throws IOException {
    List<MarkdownLink> broken = new ArrayList<>();
    for (Path document : documents) {
      for (MarkdownLink link : in(document)) {
        if (!link.resolves()) {
          broken.add(link);
        }
      }
    }
    return broken;
  }

  static List<MarkdownLink> in(Path document) throws IOException {
    return RELATIVE_LINK
        .matcher(Files.readString(document))
        .results()
        .map(
            link ->
                new MarkdownLink(
                    document,
                    link.group(1).isEmpty()
                        ? document
                        : document.resolveSibling(link.group(1)).normalize(),
                    link.group(2) == null ? "" : link.group(2)))
        .toList();
  }

  private boolean resolves() throws IOException {
    return Files.exists(target)
        && (anchor.isEmpty()
            || Files.readAllLines(target).stream()
                .filter(line -> line.startsWith("#"))
                .map(MarkdownLink::anchorOf)
                .anyMatch(anchor::equals));
  }

  private static String anchorOf(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").strip().replace(' ', '-');
  }
}
