package io.kinetra.client;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The gateways that a client tries in turn: the configured ones, those that its gateway names, and
 * last those that were named earlier, which may have returned since.
 */
final class GatewayList {
  private static final int MAX_FORMER_URL_COUNT = 16;
  private static final int MAX_PORT = 65_535;

  /** Each failed move interrupts the client, so it does not prefer that gateway for this long. */
  private static final long FAILURE_EXPIRY_MILLIS = 15_000;

  private static final Map<String, String> WEBSOCKET_SCHEMES =
      Map.of("http", "ws", "ws", "ws", "https", "wss", "wss", "wss");

  private final Set<URI> configuredUrls = new LinkedHashSet<>();

  /** When each preferred gateway was tried, until it accepts. */
  private final Map<URI, Long> attemptMillisByUrl = new HashMap<>();

  private List<URI> urls;
  private URI currentUrl;
  private @Nullable URI preferredUrl;

  /** The URL that the current gateway advertises for itself. */
  private @Nullable URI advertisedUrl;

  GatewayList(List<String> gatewayUrls) {
    for (String gatewayUrl : gatewayUrls) {
      URI url = parseUrl(gatewayUrl);
      if (url == null) {
        throw new IllegalArgumentException(
            "url=" + gatewayUrl + " must be a gateway's, such as https://game.example:7402");
      }
      configuredUrls.add(url);
    }
    if (configuredUrls.isEmpty()) {
      throw new IllegalArgumentException("urls must contain at least one gateway");
    }
    urls = new ArrayList<>(configuredUrls);
    currentUrl = urls.get(0);
  }

  int getCount() {
    return urls.size();
  }

  URI getCurrentUrl() {
    return currentUrl;
  }

  void selectNext(long nowMillis) {
    if (preferredUrl == null) {
      currentUrl = urls.get((urls.indexOf(currentUrl) + 1) % urls.size());
      return;
    }
    currentUrl = preferredUrl;
    preferredUrl = null;
    attemptMillisByUrl.values().removeIf(millis -> nowMillis - millis >= FAILURE_EXPIRY_MILLIS);
    attemptMillisByUrl.put(currentUrl, nowMillis);
    if (!urls.contains(currentUrl)) {
      urls.add(currentUrl);
    }
  }

  /** Records that the current gateway has accepted the client. */
  void handleWelcome(String gatewayUrl) {
    attemptMillisByUrl.remove(currentUrl);
    advertisedUrl = parseUrl(gatewayUrl);
  }

  /** Records the gateways that the current one names now. */
  void addNamedUrls(List<String> gatewayUrls) {
    Set<URI> knownUrls = new LinkedHashSet<>(configuredUrls);
    for (String gatewayUrl : gatewayUrls) {
      URI url = parseUrl(gatewayUrl);
      if (url != null && isAsSecure(url)) {
        knownUrls.add(url);
      }
    }
    knownUrls.add(currentUrl);
    List<URI> nextUrls = new ArrayList<>(knownUrls);
    Collections.rotate(nextUrls, -nextUrls.indexOf(currentUrl));
    urls.stream()
        .filter(url -> !knownUrls.contains(url) && isAsSecure(url))
        .limit(MAX_FORMER_URL_COUNT)
        .forEach(nextUrls::add);
    urls = nextUrls;
  }

  /** Makes a gateway the next one. Returns false if it is the current one or cannot be used. */
  boolean tryPrefer(String gatewayUrl, long nowMillis) {
    URI url = parseUrl(gatewayUrl);
    if (url == null || url.equals(advertisedUrl) || url.equals(currentUrl) || !isAsSecure(url)) {
      return false;
    }
    Long attemptMillis = attemptMillisByUrl.get(url);
    if (attemptMillis != null && nowMillis - attemptMillis < FAILURE_EXPIRY_MILLIS) {
      return false;
    }
    preferredUrl = url;
    return true;
  }

  /** A token that travels under TLS must not follow a gateway's advice to plain text. */
  private boolean isAsSecure(URI url) {
    return "wss".equals(url.getScheme()) || !"wss".equals(currentUrl.getScheme());
  }

  /** Returns the URL of the gateway's WebSocket, or null if {@code gatewayUrl} is invalid. */
  private static @Nullable URI parseUrl(String gatewayUrl) {
    try {
      URI url = new URI(gatewayUrl.strip());
      String scheme =
          WEBSOCKET_SCHEMES.get(String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT));
      if (scheme == null || url.getHost() == null || url.getPort() > MAX_PORT) {
        return null;
      }
      boolean hasDefaultPort =
          url.getPort() < 0 || url.getPort() == (scheme.equals("ws") ? 80 : 443);
      String authority = url.getHost() + (hasDefaultPort ? "" : ":" + url.getPort());
      String path = url.getRawPath().replaceFirst("/+$", "");
      return new URI(scheme + "://" + authority + path + "/v2/websocket");
    } catch (URISyntaxException e) {
      return null;
    }
  }
}
