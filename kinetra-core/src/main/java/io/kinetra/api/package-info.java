/**
 * The application programming interface: actors, references, codecs and effects. Apart from effect
 * handlers and kinds with parallel execution, all application code runs on the node's data loop
 * thread. Actors must not block.
 */
package io.kinetra.api;
