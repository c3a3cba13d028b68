package io.kinetra.verify.history;

import io.kinetra.trace.Records;
import io.kinetra.trace.WorkloadNames;
import it.unimi.dsi.fastutil.HashCommon;

/** Numbers the lists of an index: the overview, two for each node, and the buckets of names. */
record IndexKeys(int nodeCount) {
  static final int OVERVIEW = 0;

  private static final int MAX_BUCKET_COUNT = 1_024;

  int getKeyCount() {
    return getBucketKey(getBucketCount());
  }

  int getBucketCount() {
    return Math.min(MAX_BUCKET_COUNT, 4 * nodeCount);
  }

  /** Returns the list of what happened at the node's process and control loop. */
  int getNodeKey(int node) {
    return 1 + node;
  }

  /** Returns the list of what other nodes concluded about the node from their own evidence. */
  int getSubjectKey(int node) {
    return 1 + nodeCount + node;
  }

  int getBucketKey(int bucket) {
    return 1 + 2 * nodeCount + bucket;
  }

  /** Returns the list with the name's transitions. The key ignores the actor's kind. */
  int getNameKey(Records.Name name) {
    long id = name.text() == null ? name.id() : WorkloadNames.parse(name.text());
    long hash = id != WorkloadNames.NO_ID ? id : name.format().hashCode();
    return getBucketKey(Math.floorMod(HashCommon.murmurHash3(hash), getBucketCount()));
  }
}
