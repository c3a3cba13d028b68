package io.kinetra.node;

import io.kinetra.api.Application;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Loads the {@link Application}s that the jars of {@code --app} declare as services. */
public final class ApplicationLoader {
  private static final String SERVICE_FILE = "META-INF/services/" + Application.class.getName();

  private ApplicationLoader() {}

  /**
   * Returns the applications of {@code jars}, which share one class loader, so some of them may be
   * libraries. A directory of classes counts as a jar.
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
    ClassLoader loader = new JarLoader(urls);
    List<Application> applications = new ArrayList<>();
    try {
      ServiceLoader.load(Application.class, loader).forEach(applications::add);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "app " + jars + ": " + e + (e.getCause() == null ? "" : ": " + e.getCause()), e);
    }
    if (applications.isEmpty()) {
      throw new IllegalArgumentException(
          "app " + jars + ": no jar names a class in " + SERVICE_FILE);
    }
    return applications;
  }

  /** Prefers Kinetra's own classes and libraries to the jars' copies, except for the example. */
  private static final class JarLoader extends URLClassLoader {
    /** The demo bundles this package, and users begin by editing a copy of it. */
    private static final String EXAMPLE_PREFIX = "io/kinetra/example/";

    JarLoader(List<URL> urls) {
      super(urls.toArray(new URL[0]), Application.class.getClassLoader());
    }

    private @Nullable URL findExampleResource(String name) {
      return name.startsWith(EXAMPLE_PREFIX) ? findResource(name) : null;
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      synchronized (getClassLoadingLock(name)) {
        boolean isOwnClass =
            findLoadedClass(name) == null
                && findExampleResource(name.replace('.', '/') + ".class") != null;
        return isOwnClass ? findClass(name) : super.loadClass(name, resolve);
      }
    }

    @Override
    public @Nullable URL getResource(String name) {
      URL resource = findExampleResource(name);
      return resource != null ? resource : super.getResource(name);
    }

    /** Hides the applications on this JVM's own class path, such as the demo's. */
    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
      return name.equals(SERVICE_FILE) ? findResources(name) : super.getResources(name);
    }
  }
}
