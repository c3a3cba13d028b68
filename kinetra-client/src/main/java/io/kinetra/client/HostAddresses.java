package io.kinetra.client;

import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the address of each attempt to connect, because {@link HttpClient} uses only the first of
 * a host name. Even attempts use the URL, and odd ones each further address in turn. Those name the
 * address in the Host header, which the JDK does not let a caller set. It is thread-safe.
 */
final class HostAddresses {
  private static final int MAX_URL_COUNT = 64;

  interface Resolver {
    InetAddress[] resolveName(String host) throws UnknownHostException;
  }

  /** The URL to open, and the client that opens it. */
  record Target(HttpClient client, URI url) {}

  private static final class UrlState {
    int nextAttemptIndex;

    /** It verifies the URL's host name at any address. */
    @Nullable HttpClient tlsClient;
  }

  private final HttpClient httpClient;
  private final Resolver resolver;
  private final Map<URI, UrlState> statesByUrl = new LinkedHashMap<>();

  HostAddresses(HttpClient httpClient, Resolver resolver) {
    this.httpClient = httpClient;
    this.resolver = resolver;
  }

  /** Returns the index of a new attempt. */
  synchronized int beginAttempt(URI url) {
    return getState(url).nextAttemptIndex++;
  }

  /** Makes the next attempt use the address of {@code attemptIndex} again. */
  synchronized void keepAddress(URI url, int attemptIndex) {
    getState(url).nextAttemptIndex = attemptIndex;
  }

  /** Runs when a server has refused the upgrade, which it may do because of the Host header. */
  synchronized void noteRefusal(URI url, int attemptIndex) {
    if (usesName(attemptIndex)) {
      keepAddress(url, attemptIndex);
    }
  }

  /** It blocks for a lookup. */
  Target findTarget(URI url, int attemptIndex) {
    InetAddress address =
        usesName(attemptIndex) || hasProxy(url) ? null : findAddress(url, attemptIndex / 2);
    if (address == null) {
      return new Target(httpClient, url);
    }
    String text = address.getHostAddress();
    URI addressUrl =
        URI.create(
            url.getScheme()
                + "://"
                + (text.contains(":") ? "[" + text + "]" : text)
                + (url.getPort() < 0 ? "" : ":" + url.getPort())
                + url.getRawPath()
                + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery()));
    return new Target(isSecure(url) ? getTlsClient(url) : httpClient, addressUrl);
  }

  private static boolean usesName(int attemptIndex) {
    return attemptIndex % 2 == 0;
  }

  private static boolean isSecure(URI url) {
    return url.getScheme().equalsIgnoreCase("wss");
  }

  /** Returns null if the name has no further address; the attempt then reports a failed lookup. */
  private @Nullable InetAddress findAddress(URI url, int furtherIndex) {
    try {
      InetAddress[] addresses = resolver.resolveName(url.getHost());
      return addresses.length < 2
          ? null
          : addresses[1 + Math.floorMod(furtherIndex, addresses.length - 1)];
    } catch (UnknownHostException e) {
      return null;
    }
  }

  /** A proxy resolves the name itself. */
  private boolean hasProxy(URI url) {
    ProxySelector selector = httpClient.proxy().orElseGet(ProxySelector::getDefault);
    URI httpUrl = URI.create((isSecure(url) ? "https://" : "http://") + url.getRawAuthority());
    return selector != null
        && selector.select(httpUrl).stream().anyMatch(proxy -> proxy.type() != Proxy.Type.DIRECT);
  }

  private synchronized HttpClient getTlsClient(URI url) {
    UrlState state = getState(url);
    if (state.tlsClient == null) {
      HttpClient.Builder builder =
          HttpClient.newBuilder()
              .proxy(HttpClient.Builder.NO_PROXY)
              .sslContext(new NamedHostContext(httpClient.sslContext(), url.getHost()))
              .sslParameters(httpClient.sslParameters());
      state.tlsClient = JdkSocket.buildHttpClient(builder);
    }
    return state.tlsClient;
  }

  private UrlState getState(URI url) {
    if (statesByUrl.size() == MAX_URL_COUNT && !statesByUrl.containsKey(url)) {
      statesByUrl.remove(statesByUrl.keySet().iterator().next());
    }
    return statesByUrl.computeIfAbsent(url, unused -> new UrlState());
  }
}
