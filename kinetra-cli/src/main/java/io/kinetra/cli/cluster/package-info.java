/** The {@code cluster} commands, which start a local cluster and operate any cluster. */
package io.kinetra.cli.cluster;
