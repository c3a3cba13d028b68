/**
 * The simulated hardware and operating system under the real control and data loops: machines,
 * network queues, sockets, CPU time, clocks, disks and processes. One machine is one partition of
 * the engine, and only datagrams pass between machines.
 */
package io.kinetra.sim.fabric;
