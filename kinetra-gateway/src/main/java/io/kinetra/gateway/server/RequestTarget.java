package io.kinetra.gateway.server;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an HTTP request addresses, in origin form or absolute form (RFC 9112, section 3.2).
 *
 * @param authority the host and port, or null if the request names none
 * @param path percent-encoded and without the query
 */
record RequestTarget(@Nullable String authority, String path) {
  private static final Pattern ABSOLUTE_FORM =
      Pattern.compile("https?://([^/]*)(.*)", Pattern.CASE_INSENSITIVE);

  static RequestTarget parse(HttpRequest request) {
    int queryIndex = request.uri().indexOf('?');
    String target = queryIndex < 0 ? request.uri() : request.uri().substring(0, queryIndex);
    if (!target.startsWith("/")) {
      Matcher matcher = ABSOLUTE_FORM.matcher(target);
      if (matcher.matches()) {
        return new RequestTarget(
            matcher.group(1), matcher.group(2).isEmpty() ? "/" : matcher.group(2));
      }
    }
    return new RequestTarget(request.headers().get(HttpHeaderNames.HOST), target);
  }
}
