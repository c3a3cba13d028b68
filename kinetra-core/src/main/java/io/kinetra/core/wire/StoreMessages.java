package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.REST;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.model.StoreEpoch;

/** The messages with which a member uses the checkpoint store through another. */
public final class StoreMessages {
  private StoreMessages() {}

  /** Asks the receiver to run an effect of the store, if its view has the same {@code epoch}. */
  @Since(WireVersions.V6)
  public record StoreCall(long id, StoreEpoch epoch, String effectName, @Encoded(REST) byte[] input)
      implements DataMessage {}

  /** Answers a {@link StoreCall} with the effect's output, or the description of its failure. */
  @Since(WireVersions.V6)
  public record StoreResult(long id, boolean isSuccess, @Encoded(REST) byte[] bytes)
      implements DataMessage {}
}
