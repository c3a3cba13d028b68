/** The result of checking a run, and its JSON and text forms. */
package io.kinetra.verify.report;
