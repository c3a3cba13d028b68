package io.kinetra.gateway.server;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A gateway's copy of the online players of the whole cluster, as hashes. It is thread-safe.
 *
 * <p>Followers poll it, because an index from each friend to its followers would have 50 million
 * entries on a full gateway. A poll looks up only the friends whose bucket has changed.
 */
final class PresenceTable {
  static final int SHARD_COUNT = 32;

  private static final int BUCKET_BITS = 16;
  private static final int BUCKETS_PER_SHARD = (1 << BUCKET_BITS) / SHARD_COUNT;
  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(PresenceTable::createDigest);

  private final LongOpenHashSet[] playersByShard = new LongOpenHashSet[SHARD_COUNT];

  /** The version of each bucket's last change. */
  private final long[] bucketVersions = new long[1 << BUCKET_BITS];

  private int copiedShardCount;
  private long version;

  /** Returns a hash for which no player can choose an id that collides with another's. */
  static long hashPlayer(String player) {
    return ByteBuffer.wrap(DIGEST.get().digest(player.getBytes(StandardCharsets.UTF_8))).getLong();
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  static int getShard(long playerHash) {
    return getBucket(playerHash) / BUCKETS_PER_SHARD;
  }

  private static int getBucket(long playerHash) {
    return (int) (playerHash >>> (Long.SIZE - BUCKET_BITS));
  }

  synchronized LongOpenHashSet copyShard(int shard) {
    return playersByShard[shard] == null ? new LongOpenHashSet(0) : playersByShard[shard].clone();
  }

  synchronized void replaceShard(int shard, LongOpenHashSet players) {
    copiedShardCount += playersByShard[shard] == null ? 1 : 0;
    playersByShard[shard] = players;
    Arrays.fill(
        bucketVersions, shard * BUCKETS_PER_SHARD, (shard + 1) * BUCKETS_PER_SHARD, ++version);
  }

  synchronized void changeShard(int shard, long[] online, long[] offline) {
    version++;
    for (long player : online) {
      playersByShard[shard].add(player);
      bucketVersions[getBucket(player)] = version;
    }
    for (long player : offline) {
      playersByShard[shard].remove(player);
      bucketVersions[getBucket(player)] = version;
    }
  }

  /**
   * Sets the bit of each of {@code players} in {@code online}, which is as of {@code knownVersion}.
   * Returns the current version, or 0 until every shard is copied.
   */
  synchronized long pollPlayers(long[] players, BitSet online, long knownVersion) {
    if (copiedShardCount < SHARD_COUNT) {
      return 0;
    }
    for (int index = 0; index < players.length && knownVersion != version; index++) {
      long player = players[index];
      if (bucketVersions[getBucket(player)] > knownVersion) {
        online.set(index, playersByShard[getShard(player)].contains(player));
      }
    }
    return version;
  }
}
