/**
 * The open-loop load of a scenario, written on the public actor API and shared by both transports.
 *
 * <p>Requests less than 100 microseconds apart, or 33 for each node of a machine if that is more,
 * share a timer. The 64 most popular names have their exact probability, and that of any other is
 * within {@code zipf / 64} of it. One node registers each new name, and an ended name is released
 * 2.5 s later. Two nodes watch each match, and create it again if it is lost.
 */
package io.kinetra.workload;
