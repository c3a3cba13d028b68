/** What an application has exposed, in the immutable form that the server reads. */
package io.kinetra.gateway.route;
