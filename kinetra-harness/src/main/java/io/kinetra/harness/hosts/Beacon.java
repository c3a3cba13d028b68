package io.kinetra.harness.hosts;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.node.security.KeyRing;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * The only message between hosts: numbers that describe the sender's state, with an HMAC-SHA256. A
 * reply repeats the request's {@code nonce} and {@code requestNanos}.
 *
 * @param fingerprint a hash of the scenario and the host list
 * @param runId the leader's random number for this run, or 0 if the sender has not learned it
 * @param phase in a request the sender's phase, and in a reply the lowest phase of all hosts
 * @param nonce the requester's random number for this process, which makes old replies useless
 * @param responderNonce the same for the replying process, or 0 in a request
 * @param requestNanos the requester's {@code System.nanoTime} when it sent the request
 * @param runNanos the run time at which the reply was sent
 */
record Beacon(
    boolean isReply,
    int host,
    long fingerprint,
    long runId,
    Phase phase,
    long nonce,
    long responderNonce,
    long requestNanos,
    long runNanos,
    long clockErrorNanos,
    long startNanos) {
  static final int MAX_LENGTH = 128;

  private static final int VERSION = 1;
  private static final int TAG_LENGTH = 32;

  /** Returns the authenticator for {@code keys}, which one thread at a time may use. */
  static Mac createMac(KeyRing keys) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(keys.getPrimary().deriveKey("host exchange", new byte[0]));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK provides HmacSHA256", e);
    }
  }

  byte[] encode(Mac mac) {
    WireWriter writer =
        new WireWriter()
            .writeByte(VERSION)
            .writeBoolean(isReply)
            .writeVarLong(host)
            .writeLong(fingerprint)
            .writeLong(runId)
            .writeByte(phase.ordinal())
            .writeLong(nonce)
            .writeLong(responderNonce)
            .writeLong(requestNanos)
            .writeLong(runNanos)
            .writeLong(clockErrorNanos)
            .writeLong(startNanos);
    return writer.writeRawBytes(mac.doFinal(writer.toByteArray()), 0, TAG_LENGTH).toByteArray();
  }

  /** Returns the beacon in the first {@code length} bytes, or null unless it is authentic. */
  static @Nullable Beacon decode(byte[] buffer, int length, Mac mac) {
    int bodyLength = length - TAG_LENGTH;
    if (bodyLength < 1
        || buffer[0] != VERSION
        || !MessageDigest.isEqual(
            mac.doFinal(Arrays.copyOf(buffer, bodyLength)),
            Arrays.copyOfRange(buffer, bodyLength, length))) {
      return null;
    }
    WireReader reader = new WireReader().wrap(buffer, 1, bodyLength - 1);
    return new Beacon(
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readLong(),
        reader.readLong(),
        reader.readChoice(List.of(Phase.values())),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong());
  }
}
