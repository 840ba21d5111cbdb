package dev.keel.cli.certs;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.runtime.real.tls.BrokerTls;
import dev.keel.runtime.real.tls.TlsContext;
import dev.keel.runtime.real.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedCertificatesTest {
  private final CertificateDirectory directory;
  private final TlsFiles files;

  SavedCertificatesTest(@TempDir Path scratch) {
    directory = new CertificateDirectory(scratch);
    files = directory.issue(List.of("alpha"), Duration.ofDays(365));
  }

  @Test
  void filesThatWerePastedOnWindowsServeABrokerAClientAndTheSigner() throws IOException {
    for (Path file : List.of(files.ca(), files.certificate(), files.key(), directory.caKey())) {
      Files.writeString(file, "\uFEFF" + Files.readString(file).indent(2).replace("\n", " \r\n"));
    }

    assertThat(new BrokerTls(files, "alpha").dialer().isClient()).isTrue();
    assertThat(TlsContext.trusting(Files.readString(files.ca())).dialer().isClient()).isTrue();
    assertThat(directory.issue(List.of("beta"), Duration.ofDays(1)).certificate()).isNotEmptyFile();
  }

  @Test
  void aKeyInUtf16IsRefusedByItsEncoding() throws IOException {
    Files.writeString(files.key(), Files.readString(files.key()), UTF_16);

    assertThatThrownBy(() -> new BrokerTls(files, "alpha"))
        .hasMessageContainingAll(files.key().toString(), "UTF-16");
  }
}
