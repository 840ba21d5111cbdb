package dev.keel.lab.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;

/** Keeps the Markdown documents' links, and the journal's index, in step with the files. */
class DocumentsTest {
  /** Maven runs a test in its module's directory. */
  private static final Path HOME = Path.of("..").toAbsolutePath().normalize();

  @Test
  void everyRelativeLinkResolves() throws IOException {
    List<Path> documents =
        new ArrayList<>(List.of(HOME.resolve("README.md"), HOME.resolve("CONTRIBUTING.md")));
    documents.addAll(MarkdownLink.documentsUnder(HOME.resolve("checks")));
    documents.addAll(MarkdownLink.documentsUnder(HOME.resolve("docs")));
    documents.addAll(MarkdownLink.documentsUnder(HOME.resolve("journal")));

    assertThat(MarkdownLink.brokenAmong(documents)).isEmpty();
  }

  /**
   * The operations guide makes certificates for the seeds' names, and a broker checks its own at
   * its start.
   */
  @Test
  void theShippedFlagsAdvertiseAHostThatHasACertificate() throws IOException {
    var flags = new Properties();
    Path shipped = HOME.resolve("deploy/systemd/broker.conf");
    flags.load(new StringReader(Files.readString(shipped)));

    assertThat(flags.getProperty("advertise")).isIn(List.of(flags.getProperty("seeds").split(",")));
  }

  @Test
  void everyJournalEntryIsInTheIndex() throws IOException {
    Path index = HOME.resolve("journal/README.md");
    List<Path> unlisted = new ArrayList<>(MarkdownLink.documentsUnder(HOME.resolve("journal")));

    MarkdownLink.in(index).forEach(link -> unlisted.remove(link.target()));
    MarkdownLink.in(HOME.resolve("journal/bugs.md"))
        .forEach(link -> unlisted.remove(link.target()));

    assertThat(unlisted).containsExactly(index);
  }
}
