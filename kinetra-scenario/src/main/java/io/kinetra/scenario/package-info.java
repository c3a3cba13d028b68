/**
 * The scenario format, and its resolution into a fault timeline that is the same on both
 * transports. All times here are scenario times: nanoseconds since the cluster formed and
 * registered its actors.
 */
package io.kinetra.scenario;
