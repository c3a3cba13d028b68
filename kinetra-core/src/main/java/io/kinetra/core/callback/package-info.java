/** What the API's own classes need from the runtime to carry a callback's context. */
package io.kinetra.core.callback;
