/** What a process stores about its cluster, and how it selects, joins, founds or recovers one. */
package io.kinetra.core.control.recovery;
