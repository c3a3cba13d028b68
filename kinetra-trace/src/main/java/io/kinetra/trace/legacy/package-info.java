/**
 * Describes stored datagrams of wire versions 1 to 3, which no node speaks any more. It uses no
 * message class of the core, so changes of the protocol cannot alter how an old trace reads.
 */
package io.kinetra.trace.legacy;
