/** Runs a scenario on real node processes: it starts, kills and pauses them on schedule. */
package io.kinetra.harness;
