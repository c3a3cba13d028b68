package io.kinetra.replay.merge;

import io.kinetra.core.event.ViewRules;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.recording.RecordedView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the views that one process has installed say about the cluster. */
public final class ViewSurvey {
  /** The settings of the views from {@code localNanos} on. */
  public record Settings(long localNanos, int viewNumber, long maxPauseNanos, int wireVersion) {}

  /** The members without the role {@code host}. */
  public final Set<NodeAddress> nonHosts = new HashSet<>();

  /** The hosts that are not the first core of their process. */
  public final Set<NodeAddress> furtherCores = new HashSet<>();

  /** The settings of its first view, and of each that changes them. */
  public final List<Settings> settings = new ArrayList<>();

  private final Map<Integer, NodeAddress> addressesBySlot = new HashMap<>();

  void addView(long nowNanos, RecordedView view) {
    view.added().forEach(occupant -> addressesBySlot.put(occupant.slot(), occupant.address()));
    ViewRules rules = view.rules();
    rules.nonVotingSlots().stream()
        .filter(addressesBySlot::containsKey)
        .forEach(
            slot ->
                (rules.nonHostSlots().get(slot) ? nonHosts : furtherCores)
                    .add(addressesBySlot.get(slot)));
    Settings last = settings.isEmpty() ? null : settings.get(settings.size() - 1);
    if (last == null
        || last.maxPauseNanos() != rules.maxPauseNanos()
        || last.wireVersion() != rules.wireVersion()) {
      settings.add(
          new Settings(nowNanos, view.number(), rules.maxPauseNanos(), rules.wireVersion()));
    }
  }
}
