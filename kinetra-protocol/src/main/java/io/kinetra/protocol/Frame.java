package io.kinetra.protocol;

/** A type byte, the length of the fields, and the fields. */
public sealed interface Frame permits ClientFrame, GatewayFrame {
  /** The version that a {@link ClientFrame.Hello} names. */
  int VERSION = 1;

  /** The highest {@code uint}, which a JavaScript number holds exactly. */
  long MAX_UINT = (1L << 53) - 1;

  /** The most body bytes in one frame from a gateway. */
  int MAX_PART_LENGTH = 16 << 10;

  /** The longest body from a gateway, after its parts are joined or its edits are applied. */
  int MAX_BODY_LENGTH = 64 << 20;

  int getType();

  void writeFields(FrameOutput output);
}
