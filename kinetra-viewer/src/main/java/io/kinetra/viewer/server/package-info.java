/** The loopback HTTP server of the browser viewer, and the JSON that its page reads. */
package io.kinetra.viewer.server;
