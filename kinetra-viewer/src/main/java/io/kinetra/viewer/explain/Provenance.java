package io.kinetra.viewer.explain;

import io.kinetra.trace.DatagramEvent;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;

/** Tells the events that a node recorded from those that a replay concluded from the recordings. */
public final class Provenance {
  private Provenance() {}

  /** Returns whether the event is a fault, crash, pause or drop that no node can have recorded. */
  public static boolean isInferred(TraceIndex index, TraceEvent event) {
    return isReplay(index)
        && switch (event.getType()) {
          case FAULT, CONDITION -> true;
          case PROCESS ->
              Records.readProcessEvent(event) != ProcessEvent.START
                  && Records.readProcessEvent(event) != ProcessEvent.STOP;
          case DATAGRAM -> Records.Datagram.read(event).event() == DatagramEvent.DROPPED;
          default -> false;
        };
  }

  static boolean isReplay(TraceIndex index) {
    return index.getTrace().getManifest().transport().equals(RunManifest.REPLAY);
  }
}
