/**
 * What the checkers check against: the bounds of the promises, and the ground truth of a run's
 * processes, network and views.
 */
package io.kinetra.verify.model;
