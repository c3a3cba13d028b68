/** The events that the loops emit for logs, traces and recordings. */
package io.kinetra.core.event;
