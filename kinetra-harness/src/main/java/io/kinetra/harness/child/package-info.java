/** The code inside each node process of a socket run: its workload, trace and injected faults. */
package io.kinetra.harness.child;
