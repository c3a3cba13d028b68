package io.kinetra.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Thrown by a {@link BatchEffectHandler} that has results for only some of its inputs. */
public final class PartialBatchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient List<? extends @Nullable Object> results;

  /** {@code results} has one element for each input: null where {@code cause} has failed it. */
  public PartialBatchException(List<? extends @Nullable Object> results, Exception cause) {
    super(cause);
    this.results = results;
  }

  public List<? extends @Nullable Object> getResults() {
    return results;
  }
}
