/** The memberships of one process: joining, leading, eviction, leaving and merging. */
package io.kinetra.core.control.lifecycle;
