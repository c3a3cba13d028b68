package io.kinetra.scenario;

import org.jspecify.annotations.Nullable;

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
 * @param rampNanos the time over which all rates rise from 0
 * @param durableShare the share of names whose actors save a checkpoint after each message
 * @param tracedShare the share of names that have an event for each message, or {@link #AUTOMATIC}
 * @param match the matches that the names form, or null
 * @param relay the actors that get only one-way messages, or null
 * @param alarm the durable actors that set reminders and throw, or null
 * @param inputs the clients that send numbered inputs, or null
 * @param transfers the wallets that send durable messages, or null
 * @param accounts the actors that use each way to save and to restart, or null
 */
public record WorkloadSpec(
    int actorCount,
    long lifetimeNanos,
    double requestRate,
    double lookupRate,
    double zipfExponent,
    int payloadBytes,
    int fanOut,
    double localShare,
    long rampNanos,
    double durableShare,
    double tracedShare,
    @Nullable MatchSpec match,
    @Nullable RelaySpec relay,
    @Nullable AlarmSpec alarm,
    @Nullable InputSpec inputs,
    @Nullable TransferSpec transfers,
    @Nullable AccountSpec accounts) {
  /** The request rate that saturates the cluster. */
  public static final double MAX_RATE = Double.POSITIVE_INFINITY;

  /** The traced share that leaves the choice to the transport. */
  public static final double AUTOMATIC = -1;

  /** No actors and no traffic. */
  public static final WorkloadSpec NONE =
      new WorkloadSpec(
          0, 0, 0, 0, 0, 100, 0, 0, 0, 0, AUTOMATIC, null, null, null, null, null, null);

  public boolean isReplicated() {
    return match != null && match.isReplicated();
  }

  public boolean hasReplicatedKind() {
    return isReplicated()
        || accounts != null
        || (inputs != null && inputs.isReplicated())
        || (transfers != null && transfers.isReplicated());
  }

  public boolean hasDurableSessions() {
    return durableShare > 0 || isReplicated();
  }

  public boolean needsStore() {
    return hasDurableSessions()
        || alarm != null
        || transfers != null
        || accounts != null
        || inputs != null
        || (relay != null && relay.isDurable());
  }

  public Ramp getRamp() {
    return new Ramp(rampNanos);
  }

  public Builder toBuilder() {
    return new Builder(this);
  }

  /** A mutable copy of a specification. */
  public static final class Builder {
    private int actorCount;
    private long lifetimeNanos;
    private double requestRate;
    private double lookupRate;
    private double zipfExponent;
    private int payloadBytes;
    private int fanOut;
    private double localShare;
    private long rampNanos;
    private double durableShare;
    private double tracedShare;
    private @Nullable MatchSpec match;
    private @Nullable RelaySpec relay;
    private @Nullable AlarmSpec alarm;
    private @Nullable InputSpec inputs;
    private @Nullable TransferSpec transfers;
    private @Nullable AccountSpec accounts;

    private Builder(WorkloadSpec spec) {
      actorCount = spec.actorCount;
      lifetimeNanos = spec.lifetimeNanos;
      requestRate = spec.requestRate;
      lookupRate = spec.lookupRate;
      zipfExponent = spec.zipfExponent;
      payloadBytes = spec.payloadBytes;
      fanOut = spec.fanOut;
      localShare = spec.localShare;
      rampNanos = spec.rampNanos;
      durableShare = spec.durableShare;
      tracedShare = spec.tracedShare;
      match = spec.match;
      relay = spec.relay;
      alarm = spec.alarm;
      inputs = spec.inputs;
      transfers = spec.transfers;
      accounts = spec.accounts;
    }

    public Builder setActorCount(int value) {
      actorCount = value;
      return this;
    }

    public Builder setLifetimeNanos(long value) {
      lifetimeNanos = value;
      return this;
    }

    public Builder setRequestRate(double value) {
      requestRate = value;
      return this;
    }

    public Builder setLookupRate(double value) {
      lookupRate = value;
      return this;
    }

    public Builder setZipfExponent(double value) {
      zipfExponent = value;
      return this;
    }

    public Builder setPayloadBytes(int value) {
      payloadBytes = value;
      return this;
    }

    public Builder setFanOut(int value) {
      fanOut = value;
      return this;
    }

    public Builder setLocalShare(double value) {
      localShare = value;
      return this;
    }

    public Builder setRampNanos(long value) {
      rampNanos = value;
      return this;
    }

    public Builder setDurableShare(double value) {
      durableShare = value;
      return this;
    }

    public Builder setTracedShare(double value) {
      tracedShare = value;
      return this;
    }

    public Builder setMatch(@Nullable MatchSpec value) {
      match = value;
      return this;
    }

    public Builder setRelay(@Nullable RelaySpec value) {
      relay = value;
      return this;
    }

    public Builder setAlarm(@Nullable AlarmSpec value) {
      alarm = value;
      return this;
    }

    public Builder setInputs(@Nullable InputSpec value) {
      inputs = value;
      return this;
    }

    public Builder setTransfers(@Nullable TransferSpec value) {
      transfers = value;
      return this;
    }

    public Builder setAccounts(@Nullable AccountSpec value) {
      accounts = value;
      return this;
    }

    public WorkloadSpec build() {
      return new WorkloadSpec(
          actorCount,
          lifetimeNanos,
          requestRate,
          lookupRate,
          zipfExponent,
          payloadBytes,
          fanOut,
          localShare,
          rampNanos,
          durableShare,
          tracedShare,
          match,
          relay,
          alarm,
          inputs,
          transfers,
          accounts);
    }
  }
}
