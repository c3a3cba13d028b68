/** The demo: a small local cluster whose matches are followed live through a crash and a freeze. */
package io.kinetra.demo;
