package io.kinetra.core.codec;

/** The wire versions that this build supports; docs/internals/wire.md has their rules. */
public final class WireVersions {
  /** The version of release 0.3.0, which stored data and messages outside a view still have. */
  public static final int V4 = 4;

  /** Version 4 with the cluster id last in the header. Tests of release 0.3.0 activated it. */
  public static final int V5 = 5;

  /** The version of release 0.4.0. */
  public static final int V6 = 6;

  /** The version of release 0.5.0. It adds messages and values, and changes no layout. */
  public static final int V7 = 7;

  /** The oldest version that is read. */
  public static final int OLDEST = V4;

  /** The oldest version of a view that this build founds or joins. */
  public static final int OLDEST_ACTIVE = V6;

  public static final int NEWEST = V7;

  private WireVersions() {}
}
