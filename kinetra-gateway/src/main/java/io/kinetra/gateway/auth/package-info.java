/** Tokens, and what their holders may do and how often. */
package io.kinetra.gateway.auth;
