/** The actor runtime: the implementation of the API, delivery, lifecycle, watches and migration. */
package io.kinetra.core.actor;
