/** Re-executes recorded activations in the application's own code, and decodes what they did. */
package io.kinetra.replay.actor;
