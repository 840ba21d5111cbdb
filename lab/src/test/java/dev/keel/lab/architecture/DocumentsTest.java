package dev.keel.lab.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the Markdown documents' links, and the journal's index, in step with the files. */
class DocumentsTest {
  /** Maven runs a test in its module's directory. */
  private static final Path HOME = Path.of("..").toAbsolutePath().normalize();

  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\((?![a-z]+:)([^)#\\s]*)(?:#([^)\\s]+))?\\)");

  /** {@code anchor} is empty for a link to a whole file. */
  private record Link(Path source, Path target, String anchor) {}

  @Test
  void everyRelativeLinkResolves() throws IOException {
    List<Path> documents =
        new ArrayList<>(List.of(HOME.resolve("README.md"), HOME.resolve("CONTRIBUTING.md")));
    documents.addAll(documentsUnder("docs"));
    documents.addAll(documentsUnder("journal"));

    List<Link> broken = new ArrayList<>();
    for (Path document : documents) {
      for (Link link : linksIn(document)) {
        if (!resolves(link)) {
          broken.add(link);
        }
      }
    }

    assertThat(broken).isEmpty();
  }

  @Test
  void everyJournalEntryIsInTheIndex() throws IOException {
    Path index = HOME.resolve("journal/README.md");
    List<Path> unlisted = new ArrayList<>(documentsUnder("journal"));

    linksIn(index).forEach(link -> unlisted.remove(link.target()));

    assertThat(unlisted).containsExactly(index);
  }

  private static List<Path> documentsUnder(String directory) throws IOException {
    try (Stream<Path> files = Files.walk(HOME.resolve(directory))) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  private static List<Link> linksIn(Path document) throws IOException {
    return RELATIVE_LINK
        .matcher(Files.readString(document))
        .results()
        .map(
            link ->
                new Link(
                    document,
                    link.group(1).isEmpty()
                        ? document
                        : document.resolveSibling(link.group(1)).normalize(),
                    link.group(2) == null ? "" : link.group(2)))
        .toList();
  }

  private static boolean resolves(Link link) throws IOException {
    return Files.exists(link.target())
        && (link.anchor().isEmpty()
            || Files.readAllLines(link.target()).stream()
                .filter(line -> line.startsWith("#"))
                .map(DocumentsTest::anchorOf)
                .anyMatch(link.anchor()::equals));
  }

  private static String anchorOf(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").strip().replace(' ', '-');
  }
}
