package io.kinetra.api;

/** An external store that accepts writes by fencing token. Its methods may block. */
public interface FencedStore {
  /** Returns the highest token of any claim, or 0 if the store cannot tell. */
  default long getHighestToken() throws Exception {
    return 0;
  }

  /** Returns a random number of at least 2^32 that is kept with the data, or 0 if there is none. */
  default long getStoreId() throws Exception {
    return 0;
  }

  /**
   * Implements {@link ApplicationBuilder#addStore}. A proxy forwards this method to its target, so
   * {@code caller} is the object that the node must call.
   */
  default void register(ApplicationBuilder builder, FencedStore caller) {
    builder.setFencedStore(caller);
  }
}
