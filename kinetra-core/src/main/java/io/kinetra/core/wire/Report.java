package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.BYTE;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.ViewCompletion;

/**
 * What a member tells the proposer with every renewal, so that a new proposer needs no hand-over.
 *
 * @param completion the highest view that its data loop has completed
 * @param shardStep the shard step that it asks for, or 0
 * @param hasAccepted whether it has accepted a proposal, and so no longer vouches for its view
 * @param impairment its own verdict on whether it can serve
 */
public record Report(
    ViewCompletion completion,
    @Encoded(BYTE) int shardStep,
    Intent intent,
    boolean hasAccepted,
    Impairment impairment,
    @Since(WireVersions.V6) ServiceEvidence evidence) {
  public static final Report INITIAL =
      new Report(
          new ViewCompletion(0), 0, Intent.STAY, false, Impairment.NONE, ServiceEvidence.NONE);

  /** The change of its own entry that a member asks for. */
  public enum Intent {
    STAY,
    DRAIN,
    LEAVE,
    /** A drain that may fail, from wire version 6 on. */
    TRY_DRAIN
  }

  public Report withAccepted(boolean isAccepted) {
    return new Report(completion, shardStep, intent, isAccepted, impairment, evidence);
  }
}
