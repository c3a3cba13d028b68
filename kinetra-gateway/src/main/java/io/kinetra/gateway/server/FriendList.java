package io.kinetra.gateway.server;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;

/** One player's friends, in three arrays because a full gateway holds millions of their ids. */
final class FriendList {
  private static final int MAX_FRIEND_COUNT = 2_000;
  private static final byte[] BODY_PREFIX = "{\"online\":[".getBytes(StandardCharsets.UTF_8);

  private final long[] hashes;

  /** Each id as a comma and a JSON string, which starts at its entry of {@link #offsets}. */
  private final byte[] ids;

  private final int[] offsets;
  private final BitSet online = new BitSet();
  private long version;

  /** Throws a refusal if there are too many {@code friends}. */
  FriendList(Collection<String> friends) {
    Set<String> distinctFriends = new LinkedHashSet<>(friends);
    if (distinctFriends.size() > MAX_FRIEND_COUNT) {
      throw new RefusedException(
          Reason.TOO_LARGE,
          "friend count=" + distinctFriends.size() + " must be <= " + MAX_FRIEND_COUNT);
    }
    hashes = new long[distinctFriends.size()];
    offsets = new int[hashes.length + 1];
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    int index = 0;
    for (String friend : distinctFriends) {
      hashes[index] = PresenceTable.hashPlayer(friend);
      text.write(',');
      text.write('"');
      text.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(friend));
      text.write('"');
      offsets[++index] = text.size();
    }
    ids = text.toByteArray();
  }

  /** Returns whether {@link #renderBody} has its first result, or another one. */
  boolean pollTable(PresenceTable table) {
    Object previous = version == 0 ? null : online.clone();
    version = table.pollPlayers(hashes, online, version);
    return version != 0 && !online.equals(previous);
  }

  byte[] renderBody() {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.writeBytes(BODY_PREFIX);
    for (int index = online.nextSetBit(0); index >= 0; index = online.nextSetBit(index + 1)) {
      int start = offsets[index] + (body.size() == BODY_PREFIX.length ? 1 : 0);
      body.write(ids, start, offsets[index + 1] - start);
    }
    body.write(']');
    body.write('}');
    return body.toByteArray();
  }
}
