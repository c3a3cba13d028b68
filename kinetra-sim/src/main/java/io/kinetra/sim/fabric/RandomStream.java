package io.kinetra.sim.fabric;

import io.kinetra.core.random.SeededRandom;

/** The purposes of the fabric's random draws. Each node has one independent stream per purpose. */
enum RandomStream {
  PROCESS(1),
  CLOCK(2),
  DISK(3),
  JITTER(4),
  LOSS(5),
  EFFECT(6),
  START_TIME(7),
  EXECUTOR(8);

  private final int label;

  RandomStream(int label) {
    this.label = label;
  }

  long deriveSeed(long runSeed, int index) {
    return SeededRandom.deriveSeed(SeededRandom.deriveSeed(runSeed, label), index);
  }

  SeededRandom createRandom(long runSeed, int index) {
    return new SeededRandom(deriveSeed(runSeed, index));
  }
}
