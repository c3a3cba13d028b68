/** Single-decree Paxos for the successor of a view, and the spreading of its decisions. */
package io.kinetra.core.control.consensus;
