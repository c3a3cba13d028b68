package io.kinetra.verify.check;

import io.kinetra.api.StopReason;
import io.kinetra.trace.RequestResult;
import io.kinetra.verify.model.Limits;

/** Collects the requests to one shard of names that end as {@code unknown}, for S6. */
final class UnknownOutcomes {
  final FailedCalls ofMovingNames = new FailedCalls();
  final FailedCalls ofOtherNames = new FailedCalls();

  private final NameTable names;

  UnknownOutcomes(NameTable names) {
    this.names = names;
  }

  void onFailure(NameEvent.Call call, FailedCalls.Path path) {
    if (call.result() == RequestResult.UNKNOWN && !call.isLookup()) {
      (hasMovedDuring(call) ? ofMovingNames : ofOtherNames).add(path, 1, call);
    }
  }

  void onFailures(NameEvent.UntracedFailures failures, FailedCalls.Path path) {
    if (failures.unknownCount() > 0) {
      ofOtherNames.add(path, failures.unknownCount(), failures);
    }
  }

  private boolean hasMovedDuring(NameEvent.Call call) {
    // A move ends with the start of the successor, which the caller learns a little later.
    long moveEndNanos = Limits.NEVER;
    for (Activation activation = names.findNewest(call.nameId());
        activation != null && moveEndNanos >= call.startNanos() - Limits.SECOND;
        activation = activation.previous) {
      if (activation.stopReason == StopReason.MIGRATED) {
        return true;
      }
      moveEndNanos = activation.startNanos;
    }
    return false;
  }
}
