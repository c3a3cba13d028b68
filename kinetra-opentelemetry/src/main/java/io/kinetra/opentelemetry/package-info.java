/** Tracing with OpenTelemetry. */
@NullMarked
package io.kinetra.opentelemetry;

import org.jspecify.annotations.NullMarked;
