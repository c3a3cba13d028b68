/**
 * The index from which the viewer and {@code trace explain} read the whole history of one node or
 * name without scanning the trace. It is derived data: if it is absent or stale, it is rebuilt.
 */
package io.kinetra.verify.history;
