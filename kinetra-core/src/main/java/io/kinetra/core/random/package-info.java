/** The seeded random number generator of all deterministic code. */
package io.kinetra.core.random;
