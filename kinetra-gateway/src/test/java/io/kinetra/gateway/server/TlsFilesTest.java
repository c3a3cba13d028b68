package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsFilesTest {
  @TempDir Path directory;

  private void runOpenSsl(String arguments) throws Exception {
    Process process =
        new ProcessBuilder(("openssl " + arguments).split(" "))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "rsa:2048, RSA",
    "ec -pkeyopt ec_paramgen_curve:P-256, EC",
    "ec -pkeyopt ec_paramgen_curve:P-521, EC"
  })
  void completesAHandshakeWithATraditionalKey(String algorithm, String label) throws Exception {
    runOpenSsl(
        "req -x509 -nodes -subj /CN=test -out tls.crt -keyout pkcs8.key -newkey " + algorithm);
    runOpenSsl("pkey -in pkcs8.key -traditional -out tls.key");
    Path keyFile = directory.resolve("tls.key");
    assertThat(keyFile).content().contains("BEGIN " + label + " PRIVATE KEY");
    Files.writeString(keyFile, "\uFEFF" + Files.readString(keyFile).replace("\n", "\r\n"));

    assertThat(new TlsFiles(directory.resolve("tls.crt"), keyFile).loadContext().isServer())
        .isTrue();
  }
}
