package io.kinetra.node.admin;

import io.kinetra.node.security.ClusterKey;
import io.kinetra.node.security.GcmCipher;
import io.kinetra.node.security.JdkGcmCipher;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.support.Release;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * Authenticated, encrypted frames over one TCP connection.
 *
 * <p>Each side first sends the magic number, its key fingerprints (a count, then int32 values) and
 * 16 random bytes. Both take the first of the client's keys that the server has, and derive the
 * connection's key from it and both random values, so a recorded connection cannot be replayed. A
 * frame is a length (int32) and the AES-GCM ciphertext of a type (uint8) and a payload; the nonce
 * is the direction and the frame's number.
 */
final class SecureConnection {
  static final int MAX_PAYLOAD_LENGTH = 1 << 16;

  static final byte REQUEST = 0;
  static final byte DATA = 1;
  static final byte END = 2;
  static final byte ERROR = 3;

  /** "KAD" and the protocol version, which rises when releases can no longer form a cluster. */
  private static final int MAGIC = 0x4B41_4402;

  private static final int RANDOM_LENGTH = 16;
  private static final int FRAME_OVERHEAD = 1 + GcmCipher.TAG_LENGTH;

  /** One decrypted frame. */
  record Frame(byte type, ByteBuffer payload) {}

  private final DataInputStream input;
  private final DataOutputStream output;
  private final int direction;
  private final GcmCipher cipher;
  private long sentFrameCount;
  private long receivedFrameCount;

  SecureConnection(Socket socket, KeyRing keyRing, boolean isClient) throws IOException {
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    direction = isClient ? 0 : 1;
    int[] ownKeyIds = keyRing.keys().stream().mapToInt(ClusterKey::getId).toArray();
    byte[] randomValues = new byte[2 * RANDOM_LENGTH];
    new SecureRandom().nextBytes(randomValues);
    writeKeyIds(ownKeyIds);
    output.write(randomValues, direction * RANDOM_LENGTH, RANDOM_LENGTH);
    output.flush();
    int[] peerKeyIds = readKeyIds();
    input.readFully(randomValues, (1 - direction) * RANDOM_LENGTH, RANDOM_LENGTH);
    ClusterKey key =
        isClient
            ? selectKey(keyRing, ownKeyIds, peerKeyIds)
            : selectKey(keyRing, peerKeyIds, ownKeyIds);
    cipher = new JdkGcmCipher(key.deriveKey("admin", randomValues));
  }

  private void writeKeyIds(int[] keyIds) throws IOException {
    output.writeInt(MAGIC);
    output.writeByte(keyIds.length);
    for (int keyId : keyIds) {
      output.writeInt(keyId);
    }
  }

  private int[] readKeyIds() throws IOException {
    int magic = input.readInt();
    if (magic != MAGIC && magic >>> Byte.SIZE == MAGIC >>> Byte.SIZE) {
      throw new OtherReleaseException(
          "runs "
              + (magic < MAGIC ? "Kinetra 0.1.0" : "a later release of Kinetra")
              + ", which cannot work with this release, "
              + Release.VERSION);
    } else if (magic != MAGIC) {
      throw new ProtocolException("the peer is not a Kinetra node");
    }
    int[] keyIds = new int[input.readUnsignedByte()];
    for (int i = 0; i < keyIds.length; i++) {
      keyIds[i] = input.readInt();
    }
    return keyIds;
  }

  private static ClusterKey selectKey(KeyRing keyRing, int[] clientKeyIds, int[] serverKeyIds)
      throws ProtocolException {
    for (int keyId : clientKeyIds) {
      ClusterKey key = keyRing.findKey(keyId);
      if (key != null && Arrays.stream(serverKeyIds).anyMatch(other -> other == keyId)) {
        return key;
      }
    }
    throw new ProtocolException(
        keyRing.containsBuiltInKey()
            ? "the node requires its cluster's key file"
            : "the node accepts none of the keys " + keyRing.keys());
  }

  void writeFrame(byte type, byte[] payload, int offset, int length) throws IOException {
    byte[] plaintext =
        ByteBuffer.allocate(1 + length).put(type).put(payload, offset, length).array();
    byte[] ciphertext = new byte[length + FRAME_OVERHEAD];
    cipher.encrypt(direction, sentFrameCount++, plaintext, 0, plaintext.length, ciphertext, 0);
    output.writeInt(ciphertext.length);
    output.write(ciphertext);
    output.flush();
  }

  Frame readFrame() throws IOException {
    int length = input.readInt();
    if (length < FRAME_OVERHEAD || length > MAX_PAYLOAD_LENGTH + FRAME_OVERHEAD) {
      throw new ProtocolException("frame length=" + length + " is out of range");
    }
    byte[] ciphertext = new byte[length];
    input.readFully(ciphertext);
    byte[] plaintext = new byte[length - GcmCipher.TAG_LENGTH];
    if (cipher.decrypt(1 - direction, receivedFrameCount++, ciphertext, 0, length, plaintext) < 0) {
      throw new ProtocolException("a frame failed authentication");
    }
    return new Frame(
        plaintext[0], ByteBuffer.wrap(Arrays.copyOfRange(plaintext, 1, plaintext.length)));
  }
}
