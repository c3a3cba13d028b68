/** An example game: up to eight players race for coins at 30 ticks per second. */
package io.kinetra.example.match;
