/**
 * The trace format: writers, stream files, the merging reader and the JSON export. A trace is a set
 * of streams, each a time-ordered sequence of records; docs/reference/traces.md describes the
 * layout.
 */
package io.kinetra.trace;
