package io.kinetra.trace;

/**
 * The labels of the parts of S3, each the invariant, a space and the part. A report counts and
 * lists each part by itself, so that many late outcomes cannot hide one duplicate.
 */
public final class DeliveryParts {
  /** A message was handled twice. */
  public static final String DUPLICATE = "S3 duplicate";

  /** A message was handled after a later one of its sender. */
  public static final String ORDER = "S3 order";

  /** A refused message was handled. */
  public static final String REFUSAL = "S3 refusal";

  /** A request did not end exactly once by its deadline. */
  public static final String DEADLINE = "S3 deadline";

  /** A message was damaged or misdirected, or a reply was not that of its request. */
  public static final String CONTENT = "S3 content";

  private DeliveryParts() {}
}
