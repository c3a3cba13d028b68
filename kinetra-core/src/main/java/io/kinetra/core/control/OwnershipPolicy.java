package io.kinetra.core.control;

/** What the side of a split that has no quorum does. */
public enum OwnershipPolicy {
  /** It suspends its actors, so two activations of one name never run at once. */
  EXCLUSIVE,
  /** It decides its own views and keeps serving, so each side can have an owner for one name. */
  AVAILABLE
}
