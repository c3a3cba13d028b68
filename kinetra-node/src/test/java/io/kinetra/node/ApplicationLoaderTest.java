package io.kinetra.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.node.storage.FileTrees;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class ApplicationLoaderTest {
  @TempDir Path directory;

  private void declareService(String className) throws IOException {
    Path services = Files.createDirectories(directory.resolve("META-INF/services"));
    Files.writeString(services.resolve(Application.class.getName()), className + "\r\n");
  }

  @AfterEach
  void restoreContextClassLoader() {
    Thread.currentThread().setContextClassLoader(getClass().getClassLoader());
  }

  private static Path findJar(Class<?> type) throws URISyntaxException {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }

  private void compileApplication() throws Exception {
    Path source = directory.resolve("Game.java");
    Files.writeString(
        source,
        "public class Game implements io.kinetra.api.Application {"
            + " public void configure(io.kinetra.api.ApplicationBuilder builder) {} } class Receipt {} class Library {}");
    String classPath = findJar(Application.class).toString();
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-cp", classPath, source.toString()))
        .isZero();
    declareService("Game");
  }

  /** An application whose static field cannot be initialized. */
  public static final class BrokenGame implements Application {
    static final int LIMIT = Integer.parseInt("many");

    @Override
    public void configure(ApplicationBuilder builder) {}
  }

  @Test
  void namesTheCauseAndTheLineOfAFailingStaticField() throws IOException {
    declareService(BrokenGame.class.getName());

    assertThatThrownBy(() -> ApplicationLoader.loadApplications(List.of(directory)))
        .hasMessageContainingAll("NumberFormatException", "many", "BrokenGame.<clinit>");
  }

  /** Writes the jar in place, as {@code cp} does. */
  private Path writeJar(String name, String classPath, String... entries) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    Path jar = directory.resolve(name);
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
      for (String entry : entries) {
        output.putNextEntry(new JarEntry(entry));
        Files.copy(directory.resolve(entry), output);
      }
    }
    return jar;
  }

  @Test
  void loadsClassesAfterADeployHasOverwrittenTheJars() throws Exception {
    compileApplication();
    String service = "META-INF/services/" + Application.class.getName();
    writeJar("library.jar", "game.jar", "Library.class");
    List<Path> jars =
        List.of(
            writeJar(
                "game.jar", "library.jar missing.jar", service, "Game.class", "Receipt.class"));
    Path copyDirectory = directory.resolve("copies");
    ClassLoader loader =
        ApplicationLoader.loadApplications(new JarCopies(jars, copyDirectory).getPaths())
            .get(0)
            .getClass()
            .getClassLoader();

    writeJar("library.jar", "");
    writeJar("game.jar", "", service, "Game.class");
    JarCopies nextRelease = new JarCopies(jars, copyDirectory);

    assertThat(loader.loadClass("Receipt").getClassLoader()).isSameAs(loader);
    assertThat(loader.loadClass("Library").getClassLoader()).isSameAs(loader);
    nextRelease.deleteUnusedCopies();
    assertThat(FileTrees.listFiles(copyDirectory)).isEqualTo(nextRelease.getPaths());
  }

  @Test
  void usesTheApplicationsOwnLibrariesButKinetrasApiAndLog() throws Exception {
    compileApplication();
    List<Class<?>> isolatedTypes = List.of(ObjectMapper.class, JsonFactory.class, Int2IntMap.class);
    List<Class<?>> sharedTypes =
        List.of(Application.class, JsonProperty.class, LoggerFactory.class);
    List<Path> jars = new ArrayList<>(List.of(directory));
    for (Class<?> type : Stream.concat(isolatedTypes.stream(), sharedTypes.stream()).toList()) {
      jars.add(findJar(type));
    }

    ClassLoader loader =
        ApplicationLoader.loadApplications(jars).get(0).getClass().getClassLoader();

    for (Class<?> type : isolatedTypes) {
      assertThat(loader.loadClass(type.getName()).getClassLoader()).isSameAs(loader);
    }
    for (Class<?> type : sharedTypes) {
      assertThat(loader.loadClass(type.getName())).isSameAs(type);
    }
    assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(loader);
    assertThat(loader.resources("META-INF/services/" + JsonFactory.class.getName())).hasSize(1);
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

  @Test
  void loadsClassesAfterTheirDirectoryWasRebuilt(@TempDir Path copyDirectory) throws Exception {
    compileApplication();
    ClassLoader loader =
        ApplicationLoader.loadApplications(
                new JarCopies(List.of(directory), copyDirectory).getPaths())
            .get(0)
            .getClass()
            .getClassLoader();

    Files.delete(directory.resolve("Receipt.class"));

    assertThat(loader.loadClass("Receipt").getClassLoader()).isSameAs(loader);
  }
}
