/** The data directory and private files. */
package io.kinetra.node.storage;
