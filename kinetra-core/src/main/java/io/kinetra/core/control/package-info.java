/** The messages, settings and sending primitives that the view and lease protocols share. */
package io.kinetra.core.control;
