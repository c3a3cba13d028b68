/**
 * The application programming interface: actors, references, codecs and effects. Apart from {@link
 * io.kinetra.api.EffectHandler}, all application code runs on the node's single data loop thread
 * and must not block.
 */
package io.kinetra.api;
