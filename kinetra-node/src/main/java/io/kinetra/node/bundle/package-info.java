/** Shares data datagrams among the nodes of a machine; docs/fleet.md describes it. */
package io.kinetra.node.bundle;
