package io.kinetra.benchmarks.overload;

import java.io.IOException;

/** A process that competes for CPU time until its standard input ends. */
public final class BusyLoops {
  private BusyLoops() {}

  /** Takes the number of threads. */
  public static void main(String[] arguments) throws IOException {
    for (int i = 0; i < Integer.parseInt(arguments[0]); i++) {
      new Thread(BusyLoops::spin).start();
    }
    System.out.println("started");
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  private static void spin() {
    while (!Thread.interrupted()) {
      // A spin-wait hint would let the hypervisor or a sibling thread take the core.
    }
  }
}
