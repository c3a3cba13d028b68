/** What every part of a real node shares. */
package io.kinetra.node.support;
