package io.kinetra.example;

import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;

/** An application in the example's package that is on the test's class path as well as in a jar. */
public final class BundledApplication implements Application {
  @Override
  public void configure(ApplicationBuilder builder) {}
}
