/** A node's own verdict on whether it can serve, which decides its eviction and its return. */
package io.kinetra.core.control.readiness;
