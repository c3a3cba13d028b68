/**
 * Re-executes recorded inputs through the real loops and compares their outputs with the recorded
 * ones.
 */
package io.kinetra.replay.verify;
