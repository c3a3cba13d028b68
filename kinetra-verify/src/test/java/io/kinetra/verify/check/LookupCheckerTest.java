package io.kinetra.verify.check;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.ProcessEvent;
import org.junit.jupiter.api.Test;

class LookupCheckerTest {
  private final ScriptedHistory history = new ScriptedHistory().actor(1, 4, 1, ActorEvent.STARTED);

  @Test
  void acceptsAnOwnerThatIsReplacedDuringTheLookup() {
    replaceOwner().findOwner(4.9, 6.1, 4, 1).assertAccepted(10);
  }

  @Test
  void rejectsAnOwnerThatWasReplacedBefore() {
    replaceOwner().findOwner(6.05, 6.1, 4, 1).assertRejected(10, "P4", "had been replaced");
  }

  @Test
  void rejectsAnOwnerThatTheCallerKnowsToBeDead() {
    history
        .pause(2, 9, 4)
        .markDead(8, 0, 4)
        .findOwner(7.9, 8.1, 4, 1)
        .assertRejected(10, "P4", "knew to be dead");
  }

  @Test
  void rejectsAnOwnerThatNeverStarted() {
    history.findOwner(2, 3, 3, 1).assertRejected(10, "P4", "had not started");
  }

  @Test
  void rejectsAHeldNameReportedAsFree() {
    history
        .endLookup(2, 3, new Outcome.Refused<>(Refusal.NOT_FOUND))
        .assertRejected(10, "P4", "not_found");
  }

  @Test
  void requiresARunningHolderUnderTheAvailablePolicy() {
    history
        .useAvailablePolicy()
        .endLookup(40, 40.1, new Outcome.Refused<>(Refusal.NOT_FOUND))
        .assertRejected(41, "P4", "not_found");
    history.process(2, 4, ProcessEvent.CRASH).lose(1, 8, 0.3).evictLastNode(6).assertAccepted(41);
  }

  @Test
  void acceptsAFreeNameDuringARegistration() {
    history.endLookup(0.9, 1.1, new Outcome.Refused<>(Refusal.NOT_FOUND)).assertAccepted(10);
  }

  private ScriptedHistory replaceOwner() {
    return history.actor(5, 4, 1, ActorEvent.STOPPED).actor(6, 1, 2, ActorEvent.STARTED);
  }
}
