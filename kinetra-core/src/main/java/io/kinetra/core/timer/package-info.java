/** Deadlines on a loop's clock. */
package io.kinetra.core.timer;
