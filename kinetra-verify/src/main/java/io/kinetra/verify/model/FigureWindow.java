package io.kinetra.verify.model;

/** The part of the measured interval that the load's figures cover, in time since its start. */
public record FigureWindow(long fromNanos, long toNanos) {
  public static final FigureWindow WHOLE = new FigureWindow(0, Long.MAX_VALUE);
}
