package io.kinetra.verify.scenario;

/**
 * The load of a scenario.
 *
 * @param actorCount the number of names that are live at once
 * @param lifetimeNanos the mean lifetime of a name, or 0 for no churn
 * @param requestRate requests per second per node, or {@link #MAX_RATE}
 * @param lookupRate lookups per second per node
 * @param zipfExponent the skew of the choice of names; 0 is uniform
 * @param fanOut the number of actor-to-actor messages that each request causes
 * @param localShare the share of names that start on the registering node, not on their primary
 */
public record WorkloadSpec(
    int actorCount,
    long lifetimeNanos,
    double requestRate,
    double lookupRate,
    double zipfExponent,
    int payloadBytes,
    int fanOut,
    double localShare) {
  /** The request rate that saturates the cluster. */
  public static final double MAX_RATE = Double.POSITIVE_INFINITY;

  /** No actors and no traffic. */
  public static final WorkloadSpec NONE = new WorkloadSpec(0, 0, 0, 0, 0, 100, 0, 0);
}
