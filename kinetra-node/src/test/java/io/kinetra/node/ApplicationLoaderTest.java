package io.kinetra.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Application;
import io.kinetra.example.BundledApplication;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationLoaderTest {
  @TempDir Path directory;

  private void declareService(String className) throws IOException {
    Path services = Files.createDirectories(directory.resolve("META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), className + "\r\n");
  }

  @Test
  void prefersAnEditedCopyOfTheExampleToTheBundledOne() throws IOException {
    String classFile = "io/kinetra/example/BundledApplication.class";
    Files.createDirectories(directory.resolve("io/kinetra/example"));
    try (InputStream bytes = getClass().getResourceAsStream("/" + classFile)) {
      Files.copy(bytes, directory.resolve(classFile));
    }
    declareService(BundledApplication.class.getName());

    Class<?> loaded = ApplicationLoader.loadApplications(List.of(directory)).get(0).getClass();

    assertThat(loaded).isNotEqualTo(BundledApplication.class);
    assertThat(loaded.getResource("/" + classFile)).asString().contains(directory.toString());
  }

  @Test
  void explainsAJarWithoutAUsableApplication() throws IOException {
    List<Path> jars = List.of(directory);
    assertThatThrownBy(() -> ApplicationLoader.loadApplications(jars))
        .hasMessageContaining("META-INF/services");
    declareService("game.Missing");
    assertThatThrownBy(() -> ApplicationLoader.loadApplications(jars))
        .hasMessageContaining("game.Missing not found");
  }
}
