package io.kinetra.node;

import io.kinetra.core.model.View;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The public URLs of the cluster's gateways. Each member advertises a template, which the members
 * of a deployment share, so the URLs cost the view nothing and need no messages.
 */
public final class GatewayUrls {
  private static final int MAX_TEMPLATE_LENGTH = 255;
  private static final Pattern PLACEHOLDER =
      Pattern.compile("\\{(host|host_label|port([+-]\\d{1,5})?)}");

  private final View view;
  private final int selfSlot;

  GatewayUrls(View view, int selfSlot) {
    this.view = view;
    this.selfSlot = selfSlot;
  }

  /** Returns {@code template} if it expands to an HTTP or HTTPS URL; throws otherwise. */
  public static String checkTemplate(String template) {
    if (template.length() > MAX_TEMPLATE_LENGTH
        || !expandTemplate(template, "localhost:7400")
            .matches("https?://[^\\s{}?#@/][^\\s{}?#@]*")) {
      throw new IllegalArgumentException(
          "gateway URL '"
              + template
              + "' must begin with http:// or https://, have no query and at most "
              + MAX_TEMPLATE_LENGTH
              + " characters; its placeholders are {host}, {host_label}, {port} and {port+N}");
    }
    return template;
  }

  static String expandTemplate(String template, String nodeAddress) {
    int colonIndex = nodeAddress.lastIndexOf(':');
    String host = nodeAddress.substring(0, colonIndex);
    int port = Integer.parseInt(nodeAddress.substring(colonIndex + 1));
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match ->
                switch (match.group(1)) {
                  case "host" -> host;
                  case "host_label" -> host.replaceAll("[\\[\\]]", "").replaceAll("[.:]", "-");
                  case "port" -> Integer.toString(port);
                  default -> Integer.toString(port + Integer.parseInt(match.group(2)));
                });
  }

  /**
   * Returns the gateway of the node at {@code nodeAddress}, or else one on that node's machine. The
   * result is the same on every node, so that all players of a match meet at one gateway.
   */
  public Optional<String> findNearest(String nodeAddress) {
    int hostSlot =
        streamSlots(0)
            .filter(slot -> view.getHostName(slot).equals(nodeAddress))
            .findFirst()
            .orElse(-1);
    return hostSlot < 0
        ? Optional.empty()
        : streamSlots(hostSlot)
            .filter(
                slot -> view.getMachineId(slot) == view.getMachineId(hostSlot) && hasGateway(slot))
            .mapToObj(this::getUrl)
            .findFirst();
  }

  /** Returns a random choice of other nodes' gateways, to which a client can fail over. */
  public List<String> chooseAlternatives(int maxCount) {
    int firstSlot = ThreadLocalRandom.current().nextInt(Math.max(1, view.getSlotCount()));
    // One gateway per machine comes first, because a machine's nodes fail together.
    Set<Integer> machineIds = new HashSet<>();
    Set<String> urls = new LinkedHashSet<>();
    for (boolean requiresNewMachine : new boolean[] {true, false}) {
      streamSlots(firstSlot)
          .takeWhile(slot -> urls.size() < maxCount)
          .filter(slot -> hasGateway(slot) && (selfSlot < 0 || !view.isSameProcess(slot, selfSlot)))
          .filter(slot -> machineIds.add(view.getMachineId(slot)) || !requiresNewMachine)
          .forEach(slot -> urls.add(getUrl(slot)));
    }
    return List.copyOf(urls);
  }

  /** Returns the URL of this node's gateway. */
  public Optional<String> findOwn() {
    return selfSlot >= 0 && hasGateway(selfSlot) ? Optional.of(getUrl(selfSlot)) : Optional.empty();
  }

  /** Returns whether {@code other} was taken from the same view, and so has the same URLs. */
  @SuppressWarnings("ReferenceEquality") // A node installs one object for each view.
  public boolean hasSameView(GatewayUrls other) {
    return view == other.view && selfSlot == other.selfSlot;
  }

  private IntStream streamSlots(int firstSlot) {
    int slotCount = view.getSlotCount();
    return IntStream.range(0, slotCount)
        .map(index -> (firstSlot + index) % slotCount)
        .filter(view::isOccupied);
  }

  private boolean hasGateway(int slot) {
    return !view.isDraining(slot) && !view.getProfile(slot).gatewayUrl().isEmpty();
  }

  private String getUrl(int slot) {
    return expandTemplate(
        view.getProfile(slot).gatewayUrl(), view.getProcessAddress(slot).toString());
  }
}
