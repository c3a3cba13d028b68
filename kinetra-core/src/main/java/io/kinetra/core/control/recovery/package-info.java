/** What a process stores about its cluster, and how it selects, founds or recovers one. */
package io.kinetra.core.control.recovery;
