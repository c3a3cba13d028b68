/**
 * The life of one process in its cluster: founding, joining, leading, eviction, leaving, merging
 * and recovery. It also holds the values that pass between the control loop and the data loop.
 */
package io.kinetra.core.control.lifecycle;
