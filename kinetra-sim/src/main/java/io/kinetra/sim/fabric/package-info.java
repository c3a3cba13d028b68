/**
 * The simulated hardware and operating system under the real control and data loops: machines,
 * network queues, sockets, CPU time, clocks, disks and processes. Each machine lies in one
 * partition of the engine, and only datagrams pass between machines.
 */
package io.kinetra.sim.fabric;
