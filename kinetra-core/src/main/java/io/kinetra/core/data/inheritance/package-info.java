/** How the copies of a removed host's replicated actors become running actors again. */
package io.kinetra.core.data.inheritance;
