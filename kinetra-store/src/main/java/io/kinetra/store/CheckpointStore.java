package io.kinetra.store;

import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import org.jspecify.annotations.Nullable;

/**
 * The latest checkpoint and the highest fencing token of each name. Both operations are atomic and
 * thread-safe. A store is an {@link Application}: add it to every node beside the application whose
 * actors use {@link Checkpoints}.
 */
public interface CheckpointStore extends Application {
  Effect<Writer, Loaded> LOAD =
      new Effect<>(
          "kinetra.checkpoint.load", Codecs.forType(Writer.class), Codecs.forType(Loaded.class));
  Effect<Write, Boolean> SAVE =
      new Effect<>("kinetra.checkpoint.save", Codecs.forType(Write.class), Codecs.BOOLEAN);

  /** The activation on whose behalf the store is called. */
  record Writer(String kind, String name, long fencingToken) {}

  /**
   * One checkpoint.
   *
   * @param sequence orders the writes of one activation, which may reach the store in any order
   * @param state null to delete the checkpoint; the token is kept
   */
  record Write(Writer writer, long sequence, byte @Nullable [] state) {}

  /**
   * The result of a load.
   *
   * @param isOwner false if the store has seen a higher token
   * @param state null if there is no checkpoint or the caller is not the owner
   */
  record Loaded(boolean isOwner, byte @Nullable [] state) {}

  /** Records the writer's token and reads the checkpoint, which no predecessor can change later. */
  Loaded load(Writer writer) throws Exception;

  /**
   * Returns true once this write, or a later one of the same activation, is durable; returns false,
   * having changed nothing, if the store has seen a higher token.
   */
  boolean save(Write write) throws Exception;

  @Override
  default void configure(ApplicationBuilder builder) {
    builder.addEffect(LOAD, this::load).addEffect(SAVE, this::save);
  }
}
