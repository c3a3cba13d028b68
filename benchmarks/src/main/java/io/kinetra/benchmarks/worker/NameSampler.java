package io.kinetra.benchmarks.worker;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws the name indexes of one sender. */
final class NameSampler {
  private static final double ZIPF_EXPONENT = 0.99;
  private static final int ZIPF_SAMPLE_COUNT = 1 << 21;

  private final Load load;
  private final SplittableRandom random = new SplittableRandom();
  private final int[] zipfSamples;
  private final byte[] hostsByName;
  private final int stride;
  private int cursor;

  /** Creates sender {@code index} of {@code count}, which share a sequential range between them. */
  NameSampler(Load load, int[] zipfSamples, byte[] hostsByName, int index, int count) {
    this.load = load;
    this.zipfSamples = zipfSamples;
    this.hostsByName = hostsByName;
    stride = count;
    cursor = load.names() == Load.Names.ZIPF ? random.nextInt(ZIPF_SAMPLE_COUNT) : index;
  }

  /** Draws in advance, so that the measurement does not include a search for each request. */
  static int[] createZipfSamples(int nameCount) {
    double[] cumulativeWeights = new double[nameCount];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -ZIPF_EXPONENT));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    return new SplittableRandom()
        .doubles(ZIPF_SAMPLE_COUNT, 0, cumulativeWeights[nameCount - 1])
        .mapToInt(weight -> Arrays.binarySearch(cumulativeWeights, weight))
        .map(index -> index < 0 ? -index - 1 : index)
        .toArray();
  }

  boolean isExhausted() {
    return load.mode() == Load.Mode.SWEEP && cursor >= load.nameCount();
  }

  private int drawImpairedName() {
    int name = random.nextInt(load.nameCount());
    while (hostsByName[name] != load.impairedHost()) {
      name = random.nextInt(load.nameCount());
    }
    return name;
  }

  int drawName() {
    return switch (load.names()) {
      case ZIPF -> zipfSamples[cursor++ & (ZIPF_SAMPLE_COUNT - 1)];
      case UNIFORM -> random.nextInt(load.nameCount());
      case HOT ->
          random.nextDouble() < load.getHotShare()
              ? Load.HOT_NAME_INDEX
              : random.nextInt(load.nameCount());
      case IMPAIRED -> drawImpairedName();
      case SEQUENTIAL -> {
        int index = cursor;
        cursor += stride;
        yield load.firstName() + index % load.nameCount();
      }
    };
  }
}
