package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.gateway.route.RouteTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Serves the application's page, and the JavaScript client below {@code /kinetra/}, from memory.
 */
final class StaticFiles {
  private static final String CLIENT_PREFIX = "/kinetra/";
  private static final int MAX_FILE_SIZE = 16 << 20;

  /** No segment begins with a dot, which excludes parent directories; a file has an extension. */
  private static final Pattern SAFE_PATH =
      Pattern.compile("(?:/(?!\\.)[^/\\\\\\p{Cntrl}]{1,255}){1,32}\\.\\w{1,16}");

  /** The types that the JDK's table lacks, or gives without a charset. */
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "mjs", "text/javascript; charset=utf-8",
          "wasm", "application/wasm");

  static final class File {
    private final String contentType;
    private final byte[] content;

    File(String contentType, byte[] content) {
      this.contentType = contentType;
      this.content = content;
    }

    String getContentType() {
      return contentType;
    }

    byte[] getContent() {
      return content;
    }
  }

  private final RouteTable routes;
  private final Map<String, File> filesByPath = new ConcurrentHashMap<>();

  StaticFiles(RouteTable routes) {
    this.routes = routes;
  }

  /** Returns the file at {@code path}, or throws a {@link RefusedException}. */
  File getFile(String path) {
    return filesByPath.computeIfAbsent(
        path.endsWith("/") ? path + "index.html" : path, this::loadFile);
  }

  private File loadFile(String path) {
    URL resource = null;
    if (SAFE_PATH.matcher(path).matches()) {
      resource =
          path.startsWith(CLIENT_PREFIX)
              ? StaticFiles.class.getResource(
                  "/io/kinetra/gateway/client/" + path.substring(CLIENT_PREFIX.length()))
              : routes.staticFiles().apply(path);
    }
    if (resource == null || isDirectory(resource)) {
      throw new RefusedException(Reason.NOT_FOUND, "no such file; the API is below /v1/");
    }
    try (InputStream input = resource.openStream()) {
      byte[] content = input.readNBytes(MAX_FILE_SIZE + 1);
      if (content.length > MAX_FILE_SIZE) {
        throw new RefusedException(
            Reason.TOO_LARGE, "static files are limited to " + MAX_FILE_SIZE + " bytes");
      }
      String guessedType =
          Objects.requireNonNullElse(
              URLConnection.guessContentTypeFromName(path), "application/octet-stream");
      return new File(
          CONTENT_TYPES.getOrDefault(path.substring(path.lastIndexOf('.') + 1), guessedType),
          content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isDirectory(URL resource) {
    try {
      return resource.openConnection() instanceof JarURLConnection jar
          ? jar.getJarEntry().isDirectory()
          : resource.getProtocol().equals("file") && Files.isDirectory(Path.of(resource.toURI()));
    } catch (IOException | URISyntaxException e) {
      throw new IllegalStateException("cannot inspect resource=" + resource, e);
    }
  }
}
