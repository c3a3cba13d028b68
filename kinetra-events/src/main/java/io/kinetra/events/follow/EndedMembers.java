package io.kinetra.events.follow;

import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewRef;
import io.kinetra.events.Revocations;
import io.kinetra.events.Revocations.GatewayId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The members that have left, or whose process has ended. A view records that only until another
 * address takes the slot. Each id has {@link Revocations#ANY_INSTANCE}.
 */
final class EndedMembers {
  private static final int MAX_MEMBER_COUNT = 4_096;
  private static final int MAX_REPORT_COUNT = 64;

  private final Set<GatewayId> members = new LinkedHashSet<>();
  private final Set<GatewayId> unreportedMembers = new LinkedHashSet<>();
  private @Nullable ViewRef lastViewRef;

  void addFromView(View view) {
    if (view.getRef().equals(lastViewRef)) {
      return;
    }
    lastViewRef = view.getRef();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (hasEnded(view, slot)) {
        String address = view.getLastAddress(slot).toString();
        addMember(new GatewayId(address, view.getLastGeneration(slot), Revocations.ANY_INSTANCE));
      }
    }
  }

  static boolean hasEnded(View view, int slot) {
    return !view.isOccupied(slot) && (view.hasEnded(slot) || view.getEvictedAddress(slot).isNone());
  }

  private void addMember(GatewayId member) {
    if (members.add(member)) {
      unreportedMembers.add(member);
    }
    if (members.size() > MAX_MEMBER_COUNT) {
      GatewayId oldest = members.iterator().next();
      members.remove(oldest);
      unreportedMembers.remove(oldest);
    }
  }

  boolean containsMemberOf(GatewayId gateway) {
    return members.contains(gateway.withAnyInstance());
  }

  /** Returns as many of the unreported members as one message takes. */
  List<GatewayId> listUnreported() {
    return unreportedMembers.stream().limit(MAX_REPORT_COUNT).toList();
  }

  void markReported(List<GatewayId> reported) {
    reported.forEach(unreportedMembers::remove);
  }
}
