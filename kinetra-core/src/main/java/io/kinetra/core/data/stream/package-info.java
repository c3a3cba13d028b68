/** The sender's side of numbered inputs. */
package io.kinetra.core.data.stream;
