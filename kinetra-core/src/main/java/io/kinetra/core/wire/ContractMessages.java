package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.Contract;
import java.util.List;
import java.util.stream.Stream;

/** The messages by which a joiner downloads the {@link Contract}s of a member. */
public final class ContractMessages {
  private ContractMessages() {}

  /** Asks for the page that begins at {@code firstIndex}. */
  public record ContractRequest(int firstIndex) implements ControlMessage {
    @Override
    public ControlMessageType getType() {
      return ControlMessageType.CONTRACT_REQUEST;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(firstIndex);
    }
  }

  /** Some of the sender's {@code totalCount} contracts. An empty page asks for their download. */
  public record ContractPage(long digest, int totalCount, int firstIndex, List<Contract> contracts)
      implements ControlMessage {
    static ContractPage read(WireReader reader) {
      return new ContractPage(
          reader.readLong(),
          reader.readVarInt(),
          reader.readVarInt(),
          Stream.generate(() -> Contract.read(reader)).limit(reader.readVarInt()).toList());
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.CONTRACT_PAGE;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeLong(digest).writeVarLong(totalCount).writeVarLong(firstIndex);
      writer.writeVarLong(contracts.size());
      contracts.forEach(contract -> contract.write(writer));
    }
  }
}
