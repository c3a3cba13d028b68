package io.kinetra.viewer.explain;

import io.kinetra.core.event.MemberCause;
import io.kinetra.trace.EventType;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Explains each change of one node's status: from the fault through probes and verdicts to its
 * lease.
 */
public final class NodeExplainer {
  private static final long SECOND = 1_000_000_000;

  /** Steps that are further apart than this belong to different chains. */
  private static final long CHAIN_GAP_NANOS = 12 * SECOND;

  private static final long EVIDENCE_NANOS = 4 * SECOND;

  private final TraceIndex index;
  private final List<TraceEvent> overview;
  private final int node;
  private final Interval window;
  private final List<Step> steps = new ArrayList<>();
  private final List<Step> crashes = new ArrayList<>();

  /** When a recording began in the middle of a process's life, with its state as events. */
  private long baselineNanos = -1;

  private NodeExplainer(TraceIndex index, List<TraceEvent> overview, int node, Interval window) {
    this.index = index;
    this.overview = overview;
    this.node = node;
    this.window = window;
  }

  public static List<Chain> explain(TraceIndex index, int node) {
    return explain(index, index.readOverview(), node, new Interval(0, Long.MAX_VALUE));
  }

  /** Returns the chains of the steps within {@code window}. */
  static List<Chain> explain(
      TraceIndex index, List<TraceEvent> overview, int node, Interval window) {
    NodeExplainer explainer = new NodeExplainer(index, overview, node, window);
    HostHistory history = HostHistory.read(index, node);
    history.events().forEach(event -> explainer.addOwnEvent(event, history));
    explainer.addLeaseLapses(history);
    explainer.addAccusations();
    overview.stream()
        .filter(event -> event.getType() == EventType.VIEW)
        .forEach(explainer::addRemoval);
    return explainer.splitIntoChains();
  }

  private void addOwnEvent(TraceEvent event, HostHistory history) {
    if (event.getType() == EventType.PROCESS) {
      ProcessEvent change = Records.readProcessEvent(event);
      boolean isFault = change != ProcessEvent.START && change != ProcessEvent.STOP;
      Step step =
          isFault
              ? toFaultStep(event, EventText.describe(event))
              : Step.of(event, Step.Kind.PROCESS, EventText.describe(event));
      add(step);
      baselineNanos = Records.wasRunning(event) ? event.getTimeNanos() : baselineNanos;
      if (change == ProcessEvent.CRASH) {
        crashes.add(step);
      }
    } else if (event.getType() == EventType.GAP) {
      add(Step.of(event, Step.Kind.GAP, EventText.describe(event)));
    } else if (event.getType() == EventType.MEMBER
        && Records.MemberChange.read(event).member() == node) {
      Records.MemberChange change = Records.MemberChange.read(event);
      if (change.cause() != MemberCause.VIEW) {
        add(
            Step.of(
                event,
                change.isLive() ? Step.Kind.REFUTATION : Step.Kind.VERDICT,
                EventText.describe(event)));
      } else if (change.isLive()) {
        add(
            Step.of(
                event,
                Step.Kind.VIEW,
                "node "
                    + node
                    + (event.getTimeNanos() == baselineNanos
                            || history.isAfterMissingEvents(event.getTimeNanos())
                        ? " is a member, as generation "
                        : " joins as generation ")
                    + change.generation()));
      } else {
        add(
            Step.of(
                event,
                Step.Kind.VIEW,
                "node "
                    + node
                    + " learns that its generation "
                    + change.generation()
                    + " was removed"));
      }
    }
  }

  private void addLeaseLapses(HostHistory history) {
    boolean hasLapsed = false;
    for (Interval lease : history.leases()) {
      if (hasLapsed) {
        add(
            new Step(
                lease.startNanos(),
                node,
                Step.Kind.LEASE,
                "node " + node + " holds a lease again",
                false));
      }
      TraceEvent processEnd = history.findProcessEnd(lease.startNanos());
      hasLapsed =
          lease.endNanos() < (processEnd == null ? index.getEndNanos() : processEnd.getTimeNanos());
      if (hasLapsed && history.isAfterMissingEvents(lease.endNanos())) {
        hasLapsed = false; // Its renewal may be among the missing events.
      } else if (hasLapsed) {
        add(
            new Step(
                lease.endNanos(),
                node,
                Step.Kind.LEASE,
                "the lease of node " + node + " expires, so its actors may no longer run",
                false));
      } else if (processEnd != null
          && Records.readProcessEvent(processEnd) == ProcessEvent.CRASH
          && processEnd.getTimeNanos() >= window.startNanos()) {
        addLastExpiry(history, processEnd.getTimeNanos());
      }
    }
  }

  /** The others cannot know that the process is gone, so they wait until its last lease is over. */
  private void addLastExpiry(HostHistory history, long crashNanos) {
    history.events().stream()
        .filter(event -> event.getType() == EventType.LEASE && event.getTimeNanos() <= crashNanos)
        .mapToLong(event -> Records.Lease.read(event).expiryNanos())
        .max()
        .ifPresent(
            nanos ->
                add(
                    new Step(
                        nanos,
                        node,
                        Step.Kind.LEASE,
                        "the last lease of the crashed process of node " + node + " expires",
                        false)));
  }

  private void addAccusations() {
    for (List<TraceEvent> events : groupAccusations()) {
      TraceEvent first = events.get(0);
      boolean isSuspicion = Records.MemberChange.read(first).isLive();
      String others =
          events.size() == 1
              ? ""
              : "; "
                  + EventText.formatCount(events.size() - 1L, "other node")
                  + " concluded the same";
      if (add(
              Step.of(
                  first,
                  isSuspicion ? Step.Kind.SUSPICION : Step.Kind.VERDICT,
                  EventText.describe(first) + others))
          && isSuspicion) {
        addEvidence(first);
      }
    }
  }

  /** Groups those of one incarnation and status that neither a silence nor a crash separates. */
  private List<List<TraceEvent>> groupAccusations() {
    List<List<TraceEvent>> groups = new ArrayList<>();
    Map<List<Integer>, List<TraceEvent>> openGroups = new LinkedHashMap<>();
    for (TraceEvent event : index.readAccusations(node)) {
      Records.MemberChange change = Records.MemberChange.read(event);
      List<Integer> key =
          List.of(change.generation(), change.refutation(), change.status().ordinal());
      List<TraceEvent> group = openGroups.get(key);
      if (group == null
          || isSeparated(group.get(group.size() - 1).getTimeNanos(), event.getTimeNanos())) {
        group = new ArrayList<>();
        groups.add(group);
        openGroups.put(key, group);
      }
      group.add(event);
    }
    return groups;
  }

  private boolean isSeparated(long earlierNanos, long laterNanos) {
    return laterNanos - earlierNanos > CHAIN_GAP_NANOS
        || crashes.stream()
            .anyMatch(crash -> earlierNanos < crash.timeNanos() && crash.timeNanos() <= laterNanos);
  }

  private void addRemoval(TraceEvent event) {
    Records.ViewChange view = Records.ViewChange.read(event);
    if (EventText.toNodes(view.removed()).get(node)
        && add(
            Step.of(
                event,
                Step.Kind.VIEW,
                "node "
                    + event.getNode()
                    + " is the first to install "
                    + EventText.describeView(view)))) {
      addEvidence(event);
    }
  }

  private void addEvidence(TraceEvent accusation) {
    long endNanos = accusation.getTimeNanos();
    if (accusation.getNode() != node) {
      ProbeEvidence.find(
              index, accusation.getNode(), node, new Interval(endNanos - EVIDENCE_NANOS, endNanos))
          .filter(
              found ->
                  steps.stream()
                      .noneMatch(
                          step ->
                              step.kind() == Step.Kind.PROBE
                                  && Math.abs(step.timeNanos() - found.timeNanos())
                                      < EVIDENCE_NANOS))
          .ifPresent(steps::add);
    }
  }

  private boolean add(Step step) {
    return step.timeNanos() >= window.startNanos()
        && step.timeNanos() <= window.endNanos()
        && steps.add(step);
  }

  private List<Chain> splitIntoChains() {
    steps.sort(Step.ORDER);
    List<Chain> chains = new ArrayList<>();
    int first = 0;
    for (int i = 1; i <= steps.size(); i++) {
      if (i == steps.size()
          || steps.get(i).timeNanos() - steps.get(i - 1).timeNanos() > CHAIN_GAP_NANOS) {
        List<Step> part = new ArrayList<>(steps.subList(first, i));
        first = i;
        // A short pause that nobody noticed changed nothing.
        if (part.stream()
            .anyMatch(step -> step.kind() != Step.Kind.FAULT || crashes.contains(step))) {
          String title =
              "Node "
                  + node
                  + " at "
                  + EventText.formatSeconds(part.get(0).timeNanos())
                  + ": "
                  + summarize(part);
          part.addAll(
              findConditions(
                  new Interval(part.get(0).timeNanos(), part.get(part.size() - 1).timeNanos())));
          part.sort(Step.ORDER);
          chains.add(new Chain(title, part));
        }
      }
    }
    return chains;
  }

  /**
   * Returns the starts of the conditions on this node that were active in the interval, and the
   * ends near it.
   */
  private List<Step> findConditions(Interval interval) {
    List<Step> found = new ArrayList<>();
    Map<Integer, Step> active = new TreeMap<>();
    for (TraceEvent event : overview) {
      if (event.getType() == EventType.CONDITION && event.getTimeNanos() <= interval.endNanos()) {
        Records.Condition condition = Records.Condition.read(event);
        Step start = active.remove(condition.id());
        if (start != null && event.getTimeNanos() >= interval.startNanos() - CHAIN_GAP_NANOS) {
          found.add(start);
          found.add(toFaultStep(event, "end of " + start.text()));
        }
        String text =
            condition.impairments().stream()
                .filter(
                    impairment ->
                        impairment.sources().get(node) || impairment.destinations().get(node))
                .map(EventText::describeImpairment)
                .collect(Collectors.joining("; "));
        if (!text.isEmpty()) {
          active.put(condition.id(), toFaultStep(event, text));
        }
      }
    }
    found.addAll(active.values());
    return found;
  }

  private Step toFaultStep(TraceEvent event, String text) {
    return new Step(
        event.getTimeNanos(),
        event.getNode(),
        Step.Kind.FAULT,
        text,
        Provenance.isInferred(index, event));
  }

  private String summarize(List<Step> part) {
    return part.stream()
        .map(
            step ->
                switch (step.kind()) {
                  case FAULT -> crashes.contains(step) ? "crashed" : "";
                  case PROCESS -> "process changed";
                  case SUSPICION -> "suspected";
                  case VERDICT -> "marked dead";
                  case REFUTATION -> "refuted";
                  case VIEW -> "view changed";
                  case GAP -> "events missing";
                  case LEASE -> "lease changed";
                  case PROBE, ACTOR, OVERLAP, CALLER, EXCEPTION -> "";
                })
        .filter(word -> !word.isEmpty())
        .distinct()
        .collect(Collectors.joining(", "));
  }
}
