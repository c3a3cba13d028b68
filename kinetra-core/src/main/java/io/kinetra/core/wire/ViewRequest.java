package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ViewRef;

/**
 * Asks the leader for a view whose number exceeds {@code floorViewNumber}, and whose active wire
 * version is at least {@code wireVersion}. A member repeats it until its view satisfies both.
 */
public record ViewRequest(int floorViewNumber, int wireVersion) implements ControlMessage {
  static ViewRequest read(WireReader reader) {
    return new ViewRequest(ViewRef.readNumber(reader), reader.readUnsignedByte());
  }

  @Override
  public ControlMessageType getType() {
    return ControlMessageType.VIEW_REQUEST;
  }

  @Override
  public void write(WireWriter writer) {
    writer.writeVarLong(floorViewNumber).writeByte(wireVersion);
  }
}
