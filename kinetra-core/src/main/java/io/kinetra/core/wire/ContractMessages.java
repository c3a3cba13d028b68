package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.FIXED;

import io.kinetra.core.model.Contract;
import java.util.List;

/** The messages by which a joiner downloads the {@link Contract}s of a member. */
public final class ContractMessages {
  private ContractMessages() {}

  /** Asks for the page that begins at {@code firstIndex}. */
  public record ContractRequest(int firstIndex) implements ControlMessage {}

  /** Some of the sender's {@code totalCount} contracts. An empty page asks for their download. */
  public record ContractPage(
      @Encoded(FIXED) long digest, int totalCount, int firstIndex, List<Contract> contracts)
      implements ControlMessage {}
}
