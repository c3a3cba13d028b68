package io.kinetra.trace;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The identity of a trace: SHA-256 over the XXH3-128 hashes of its streams' uncompressed bytes, in
 * stream order. It depends neither on compression nor on how the bytes were cut into chunks.
 */
public final class TraceDigest {
  private final HashStream128[] streams;

  public TraceDigest(int streamCount) {
    streams = new HashStream128[streamCount];
    Arrays.setAll(streams, index -> Hashing.xxh3_128().hashStream());
  }

  /** Adds a stream's next bytes. Different streams may be updated concurrently. */
  public void update(int streamIndex, byte[] bytes, int length) {
    streams[streamIndex].putBytes(bytes, 0, length);
  }

  /** Returns the digest as 64 hexadecimal digits. */
  public String format() {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (HashStream128 stream : streams) {
        digest.update(stream.get().toByteArray());
      }
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }
}
