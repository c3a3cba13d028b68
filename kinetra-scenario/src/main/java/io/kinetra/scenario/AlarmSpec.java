package io.kinetra.scenario;

/**
 * The alarms of a workload: durable actors that set reminders, and whose callbacks may throw.
 *
 * @param nameCount the names that get requests at once; every 4 s, new names replace them
 * @param rate requests per second that each node sends
 * @param failureShare the share of messages and reminders whose callback throws
 * @param idleTimeoutNanos the time after which an idle alarm passivates
 */
public record AlarmSpec(
    int nameCount, double rate, double failureShare, long idleTimeoutNanos, boolean isParallel) {}
