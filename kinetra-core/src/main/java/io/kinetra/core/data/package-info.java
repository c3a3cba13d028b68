/** What the registry, the router and the actor runtime share: state, timers and message framing. */
package io.kinetra.core.data;
