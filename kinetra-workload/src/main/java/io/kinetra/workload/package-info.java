/**
 * The open-loop load of a scenario, written on the public actor API and shared by both transports.
 */
package io.kinetra.workload;
