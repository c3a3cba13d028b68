package io.kinetra.core.data.hosting;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.registry.RegistrationScan;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the periods in which this node is leased without a gap. An actor runs only in the term in
 * which it started or resumed, so a lapse stops all actors at once. A scan then suspends and
 * resumes them over several turns, and a message or a turn does so ahead of the scan.
 */
final class LeaseTerms extends DataComponent {
  /** The term of a node without a lease, which differs from every byte. */
  static final int NO_TERM = Integer.MIN_VALUE;

  private final ActorRuntime runtime;
  private final RegistrationScan<HostedActor> scan;
  private final IncrementalTask scanTask;

  /** It may wrap around: an actor that misses 256 terms only misses their callbacks. */
  private byte lastTerm;

  private boolean isLeased;

  /** Present while the scan ends a generation; it runs after the last actor. */
  private @Nullable Runnable generationEndListener;

  LeaseTerms(DataContext context, ActorRuntime runtime) {
    super(context);
    this.runtime = runtime;
    scan = runtime.registrar.createScan();
    scanTask = new IncrementalTask(time, this::scanNextSegment);
  }

  /** Returns whether the node was leased at the last check. */
  boolean isLeased() {
    return isLeased;
  }

  /** Ends or begins a term if the lease has lapsed or returned. */
  void checkLease() {
    if (isLeased == cluster.isLeased()) {
      return;
    }
    isLeased = !isLeased;
    runtime.kinds.setLeaseTerm(isLeased ? ++lastTerm : NO_TERM);
    if (!isLeased) {
      runtime.scheduler.cancelTurns();
    }
    scan.restart();
    scanTask.start();
    if (isLeased) {
      runtime.effects.handleLeaseReturn();
    }
  }

  /** Drops the records that the next generation does not reclaim, and then runs the listener. */
  void endGeneration(Runnable listener) {
    checkLease();
    generationEndListener = listener;
    scan.restart();
    scanTask.start();
  }

  boolean isEndingGeneration() {
    return generationEndListener != null;
  }

  private int scanNextSegment() {
    Runnable listener = generationEndListener;
    if (listener == null) {
      return scan.visitNext(runtime.activations::catchUp);
    }
    int recordCount = scan.visitNext(runtime.activations::handleGenerationEnd);
    if (scan.isComplete()) {
      generationEndListener = null;
      listener.run();
    }
    return recordCount;
  }
}
