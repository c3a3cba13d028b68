/** Actor state that outlives a crash, with every write conditional on the fencing token. */
package io.kinetra.store;
