package io.kinetra.core.data.registry;

import io.kinetra.core.data.DataOutput;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.ViewNumbers;

/** Asks the control loop for a view above that of a token, once for each higher view number. */
public final class TokenFloor {
  private final DataOutput output;
  private int floorViewNumber;

  public TokenFloor(DataOutput output) {
    this.output = output;
  }

  /** See {@link io.kinetra.api.ActorSystem#raiseFencingTokenFloor}. */
  public void raise(long token) {
    int viewNumber = ViewNumbers.toViewFloor(token);
    if (viewNumber > floorViewNumber) {
      floorViewNumber = viewNumber;
      output.sendCommand(new ControlCommand.RaiseTokenFloor(token));
    }
  }
}
