/** The Prometheus metrics of a gateway and its node. This package is no API. */
package io.kinetra.gateway.metrics;
