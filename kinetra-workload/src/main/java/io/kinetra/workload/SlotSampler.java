package io.kinetra.workload;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.WorkloadSpec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;

/**
 * Draws slots with probability proportional to {@code 1 / (slot + 1)^exponent}, without a logarithm
 * or power per draw and with memory that does not grow with the slot count beyond a few KiB.
 *
 * <p>Walker's alias method selects a bucket, and the slot is uniform within it. The first 64 slots
 * have a bucket each, and later buckets span at most 1/32 of their first rank. A bucket's total
 * probability is exact to 0.01%, and that of a slot within it to {@code exponent / 64}.
 */
public final class SlotSampler {
  private static final int BUCKET_WIDTH_SHIFT = 5;
  private static final double THRESHOLD_SCALE = 0x1.0p32;

  private final int[] firstSlots;
  private final long[] thresholds;
  private final int[] aliases;

  SlotSampler(int slotCount, double exponent) {
    IntArrayList bounds = IntArrayList.of(0);
    for (int slot = 0; slot < slotCount; ) {
      slot =
          exponent == 0
              ? slotCount
              : Math.min(slotCount, slot + Math.max(1, slot >> BUCKET_WIDTH_SHIFT));
      bounds.add(slot);
    }
    firstSlots = bounds.toIntArray();
    double[] weights = new double[firstSlots.length - 1];
    for (int bucket = 0; bucket < weights.length; bucket++) {
      int width = firstSlots[bucket + 1] - firstSlots[bucket];
      weights[bucket] = width * StrictMath.pow(firstSlots[bucket] + (width + 1) / 2.0, -exponent);
    }
    thresholds = new long[weights.length];
    aliases = IntStream.range(0, weights.length).toArray();
    fillAliasTable(weights);
  }

  /** Returns the sampler of {@code spec}, which is immutable. */
  public static SlotSampler of(WorkloadSpec spec) {
    return new SlotSampler(spec.actorCount(), spec.zipfExponent());
  }

  int drawSlot(SeededRandom random) {
    long bits = random.nextLong();
    int column = (int) ((bits >>> 32) * aliases.length >>> 32);
    int bucket = (bits & 0xFFFFFFFFL) < thresholds[column] ? column : aliases[column];
    return firstSlots[bucket] + random.nextInt(firstSlots[bucket + 1] - firstSlots[bucket]);
  }

  /** Vose's construction; a column that is never paired remains its own alias. */
  private void fillAliasTable(double[] weights) {
    double total = 0;
    for (double weight : weights) {
      total += weight;
    }
    IntArrayList light = new IntArrayList();
    IntArrayList heavy = new IntArrayList();
    for (int bucket = 0; bucket < weights.length; bucket++) {
      weights[bucket] *= weights.length / total;
      (weights[bucket] < 1 ? light : heavy).push(bucket);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int column = light.popInt();
      int donor = heavy.popInt();
      thresholds[column] = (long) (weights[column] * THRESHOLD_SCALE);
      aliases[column] = donor;
      weights[donor] -= 1 - weights[column];
      (weights[donor] < 1 ? light : heavy).push(donor);
    }
  }
}
