package io.kinetra.node;

import io.kinetra.api.Application;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prefers an application's own libraries to Kinetra's versions of them. Only the JDK and the types
 * that cross between the two come from Kinetra first.
 */
final class ApplicationClassLoader extends URLClassLoader {
  static final String SERVICE_PREFIX = "META-INF/services/";

  private static final List<String> SHARED_PREFIXES =
      List.of("io/kinetra/", "com/fasterxml/jackson/annotation/");
  private static final String LOGGING_PREFIX = "org/slf4j/";

  static {
    registerAsParallelCapable();
  }

  /** Without a logging backend of its own, an application writes to the node's log. */
  private final boolean sharesLogging;

  ApplicationClassLoader(List<URL> urls) {
    super(urls.toArray(new URL[0]), Application.class.getClassLoader());
    sharesLogging =
        findResource(LOGGING_PREFIX + "LoggerFactory.class") == null
            || (findResource(SERVICE_PREFIX + "org.slf4j.spi.SLF4JServiceProvider") == null
                && findResource(LOGGING_PREFIX + "impl/StaticLoggerBinder.class") == null);
  }

  private boolean isOwnResource(String name) {
    return SHARED_PREFIXES.stream().noneMatch(name::startsWith)
        && !(sharesLogging && name.startsWith(LOGGING_PREFIX))
        && findResource(name) != null
        && ClassLoader.getPlatformClassLoader().getResource(name) == null;
  }

  private boolean isOwnClass(String className) {
    return isOwnResource(className.replace('.', '/') + ".class");
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    synchronized (getClassLoadingLock(name)) {
      return findLoadedClass(name) == null && isOwnClass(name)
          ? findClass(name)
          : super.loadClass(name, resolve);
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    return isOwnResource(name) ? findResource(name) : super.getResource(name);
  }

  /** Hides Kinetra's providers of a service whose interface is the application's own copy. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    List<URL> urls = Collections.list(findResources(name));
    String service = name.startsWith(SERVICE_PREFIX) ? name.substring(SERVICE_PREFIX.length()) : "";
    if (!service.equals(Application.class.getName()) && !isOwnClass(service)) {
      urls.addAll(Collections.list(getParent().getResources(name)));
    }
    return Collections.enumeration(urls);
  }
}
