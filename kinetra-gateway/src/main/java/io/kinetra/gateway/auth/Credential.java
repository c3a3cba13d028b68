package io.kinetra.gateway.auth;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import java.util.function.BooleanSupplier;

/** An authenticated caller, whose token can be checked again without verifying its signature. */
public final class Credential {
  private final Caller caller;
  private final BooleanSupplier keyCheck;

  /** {@code keyCheck} returns whether the key that has signed the token is still in use. */
  Credential(Caller caller, BooleanSupplier keyCheck) {
    this.caller = caller;
    this.keyCheck = keyCheck;
  }

  public Caller getCaller() {
    return caller;
  }

  /** Throws a refusal if the token has expired, or its key has been retired. */
  public void checkValidity() {
    if (caller.isExpired()) {
      throw new RefusedException(Reason.UNAUTHENTICATED, "the token expired at " + caller.expiry());
    }
    if (!keyCheck.getAsBoolean()) {
      throw new RefusedException(Reason.UNAUTHENTICATED, "invalid token: its key has been retired");
    }
  }
}
