/** Typed configuration keys, their values and the parsing of units. */
package io.kinetra.core.config;
