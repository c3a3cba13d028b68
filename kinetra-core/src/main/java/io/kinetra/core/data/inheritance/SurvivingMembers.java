package io.kinetra.core.data.inheritance;

import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewHistory.FencedView;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The members of this node's last view whose memory has outlasted a recovery. It follows the seal's
 * steps that this node has missed, up to the first removal of a host: this node's copies do not
 * reflect that removal, so the host counts as failed unless it has survived.
 */
final class SurvivingMembers {
  private final Map<NodeAddress, Survivor> survivorsByAddress = new Object2ObjectOpenHashMap<>();

  /** The view by which this node judges the failures. */
  final View view;

  /** Whether no later view may have added a host, or lowered the separation of the copies. */
  final boolean isSeparationKept;

  SurvivingMembers(View lastView, SurvivorList list) {
    ViewHistory history =
        new ViewHistory(new FencedView(View.EMPTY, ClusterState.NO_FENCE), list.lastSteps());
    View judged = lastView;
    ViewDelta delta = history.findDelta(judged.getRef());
    while (delta != null && !removesHost(delta, judged)) {
      judged = delta.applyTo(judged);
      delta = history.findDelta(judged.getRef());
    }
    view = judged;
    isSeparationKept = view.getNumber() > list.weakenedViewNumber();
    for (SurvivorList.Entry entry : list.entries()) {
      Survivor host = entry.host();
      int slot = view.findSlot(host.address());
      if (slot >= 0 && view.getGeneration(slot) <= entry.viewNumber()) {
        survivorsByAddress.put(host.address(), host);
      }
    }
    View latest = view;
    while (delta != null) {
      latest = delta.applyTo(latest);
      // The process at such an address may have lost what its predecessor had.
      for (ViewDelta.Admission admission : delta.admissions()) {
        survivorsByAddress.remove(latest.getAddress(admission.slot()));
      }
      delta = history.findDelta(latest.getRef());
    }
    if (latest.getNumber() < list.membershipViewNumber()) {
      survivorsByAddress.clear();
    }
  }

  @Nullable Survivor findSurvivor(NodeAddress address) {
    return survivorsByAddress.get(address);
  }

  static boolean isHost(View view, int slot) {
    return view.isOccupied(slot) && !view.getProfile(slot).kinds().isEmpty();
  }

  private static boolean removesHost(ViewDelta delta, View parent) {
    return IntStream.concat(delta.evictedSlots().intStream(), delta.leftSlots().intStream())
        .anyMatch(slot -> isHost(parent, slot));
  }
}
