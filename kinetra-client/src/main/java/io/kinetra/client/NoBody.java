package io.kinetra.client;

/** The argument of a method that takes none, and the value of an outcome without a reply. */
public enum NoBody {
  INSTANCE
}
