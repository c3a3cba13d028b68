package io.kinetra.node;

import io.kinetra.api.Application;
import io.kinetra.core.actor.FailureText;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Driver;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Loads the {@link Application}s that the jars of {@code --app} declare as services. */
public final class ApplicationLoader {
  /** A chain of causes can be a cycle. */
  private static final int MAX_CAUSE_COUNT = 10;

  private ApplicationLoader() {}

  /**
   * Returns the applications of {@code jars}, which share one class loader, so some of them may be
   * libraries. A directory of classes counts as a jar. That loader becomes the context class loader
   * of this thread, and so of the threads that it starts.
   *
   * @throws IllegalArgumentException if a jar is missing, or if none declares a usable application
   */
  public static List<Application> loadApplications(List<Path> jars) throws IOException {
    if (jars.isEmpty()) {
      return List.of();
    }
    List<URL> urls = new ArrayList<>();
    for (Path jar : jars) {
      if (!Files.exists(jar)) {
        throw new IllegalArgumentException("app " + jar + ": no such file");
      }
      urls.add(jar.toUri().toURL());
    }
    ClassLoader loader = new ApplicationClassLoader(urls);
    // DriverManager looks for drivers once, in the context class loader; both sides need theirs.
    var unused = DriverManager.getDrivers();
    Thread.currentThread().setContextClassLoader(loader);
    List<Application> applications = new ArrayList<>();
    try {
      ServiceLoader.load(Driver.class, loader).forEach(registeredDriver -> {});
      ServiceLoader.load(Application.class, loader).forEach(applications::add);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException("app " + jars + ": " + describeCauses(e), e);
    }
    if (applications.isEmpty()) {
      throw new IllegalArgumentException(
          "app "
              + jars
              + ": no jar names a class in "
              + ApplicationClassLoader.SERVICE_PREFIX
              + Application.class.getName());
    }
    return applications;
  }

  /**
   * Returns the chain of causes, and the line of the static initializer that has failed, if any.
   */
  private static String describeCauses(Throwable failure) {
    List<Throwable> chain =
        Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSE_COUNT)
            .toList();
    return chain.stream().map(FailureText::describe).collect(Collectors.joining(": "))
        + FailureText.listFrames(chain.get(chain.size() - 1)).stream()
            .filter(frame -> frame.getMethodName().equals("<clinit>"))
            .findFirst()
            .map(frame -> " at " + frame)
            .orElse("");
  }
}
