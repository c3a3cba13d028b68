package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ViewRef;

/**
 * Asks the leader for a view whose number exceeds {@code floorViewNumber}, and whose active wire
 * version is at least {@code wireVersion}. It also proposes {@code storeId}, unless that is 0. A
 * member repeats it until its view satisfies it.
 */
public record ViewRequest(int floorViewNumber, int wireVersion, long storeId)
    implements ControlMessage {
  static ViewRequest read(WireReader reader) {
    return new ViewRequest(
        ViewRef.readNumber(reader), reader.readUnsignedByte(), reader.readVarLong());
  }

  @Override
  public ControlMessageType getType() {
    return ControlMessageType.VIEW_REQUEST;
  }

  @Override
  public void write(WireWriter writer) {
    writer.writeVarLong(floorViewNumber).writeByte(wireVersion).writeVarLong(storeId);
  }
}
