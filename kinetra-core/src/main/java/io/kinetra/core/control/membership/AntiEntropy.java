package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.MemberEntry;
import io.kinetra.core.wire.MembershipMessages.SyncReply;
import io.kinetra.core.wire.MembershipMessages.SyncRequest;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/**
 * Repairs what gossip missed. Each round's ping carries the digest of the prober's table. On a
 * mismatch the receiver sends its bucket digests, and gets the entries of the buckets that differ.
 * Equal tables cost no further datagram.
 */
final class AntiEntropy {
  /** The number of entries after which a reply starts no further bucket: two to four datagrams. */
  private static final int REPLY_ENTRY_LIMIT = 512;

  private final MemberTable table;
  private final MessageSender sender;
  private final Prober prober;
  private final SeededRandom random;
  private final long intervalNanos;
  private long nextRequestNanos;
  private long nextReplyNanos;

  AntiEntropy(
      Config config, MemberTable table, MessageSender sender, Prober prober, SeededRandom random) {
    this.table = table;
    this.sender = sender;
    this.prober = prober;
    this.random = random;
    intervalNanos = config.get(MembershipConfig.SYNC_INTERVAL);
  }

  void handleDigest(long nowNanos, int peerSlot, int peerDigest) {
    // A peer with a zero digest holds nothing beyond the view, so there is nothing to pull.
    if (peerDigest == table.getDigest() || peerDigest == 0 || nowNanos < nextRequestNanos) {
      return;
    }
    nextRequestNanos = nowNanos + intervalNanos;
    sender.send(peerSlot, new SyncRequest(table.getBucketDigests()));
  }

  void handleRequest(long nowNanos, int peerSlot, SyncRequest request) {
    if (nowNanos < nextReplyNanos) {
      return;
    }
    IntList buckets = findDifferingBuckets(request.bucketDigests());
    nextReplyNanos = nowNanos + intervalNanos / 4;
    List<MemberEntry> entries = new ArrayList<>();
    // A random start lets successive truncated replies cover all buckets.
    int startIndex = buckets.isEmpty() ? 0 : random.nextInt(buckets.size());
    for (int i = 0; i < buckets.size() && entries.size() < REPLY_ENTRY_LIMIT; i++) {
      exportBucket(nowNanos, buckets.getInt((startIndex + i) % buckets.size()), entries);
    }
    MessageSender.splitEntries(entries).forEach(part -> sender.send(peerSlot, new SyncReply(part)));
  }

  private IntList findDifferingBuckets(List<Integer> peerDigests) {
    IntList digests = table.getBucketDigests();
    IntList buckets = new IntArrayList();
    for (int bucket = 0; bucket < digests.size(); bucket++) {
      int peerDigest = bucket < peerDigests.size() ? peerDigests.get(bucket) : 0;
      if (peerDigest != digests.getInt(bucket)) {
        buckets.add(bucket);
      }
    }
    return buckets;
  }

  private void exportBucket(long nowNanos, int bucket, List<MemberEntry> entries) {
    int firstSlot = bucket * MemberTable.BUCKET_SIZE;
    for (int slot = firstSlot; slot < firstSlot + MemberTable.BUCKET_SIZE; slot++) {
      MemberEntry entry = table.isModified(slot) ? prober.exportEntry(nowNanos, slot) : null;
      if (entry != null) {
        entries.add(entry);
      }
    }
  }
}
