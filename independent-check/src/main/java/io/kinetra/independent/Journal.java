package io.kinetra.independent;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.store.Checkpoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A list of request ids in a checkpoint. It confirms an id only when the store has, and it never
 * hands its memory to a successor, so every activation depends on the store alone.
 */
final class Journal<S> implements Actor<Journal.Request, Journal.Receipt> {
  /**
   * Appends {@code id}, or reads the list if it is 0.
   *
   * @param freeze where the handler stops its process until the check continues it
   */
  public record Request(long id, Freeze freeze) {}

  /** A point in the handler. */
  public enum Freeze {
    NEVER,
    BEFORE_SAVE,
    AFTER_SAVE
  }

  /**
   * The state after a request.
   *
   * @param ids the whole list for a read, and otherwise empty
   * @param newFieldCount the value of the component that version 2 adds, or -1 in version 1
   */
  public record Receipt(int length, List<Long> ids, long newFieldCount, boolean isSaved) {}

  /** One application version's type of the saved state. */
  interface Schema<S> {
    Class<S> getType();

    S createEmpty();

    S append(S state, long id);

    List<Long> getIds(S state);

    long getNewFieldCount(S state);
  }

  private final Schema<S> schema;
  private final List<Runnable> waitingRequests = new ArrayList<>();
  private @Nullable Checkpoints<S> checkpoints;
  private S state;

  Journal(Schema<S> schema) {
    this.schema = schema;
    state = schema.createEmpty();
  }

  @Override
  public void onStart(ActorContext<Request, Receipt> context, StartReason reason) {
    Checkpoints<S> opened = new Checkpoints<>(context, Codecs.forType(schema.getType()));
    opened.restore(
        saved -> {
          state = saved.orElse(state);
          checkpoints = opened;
          waitingRequests.forEach(Runnable::run);
          waitingRequests.clear();
        });
  }

  @Override
  public void onMessage(
      ActorContext<Request, Receipt> context, Request request, Reply<Receipt> reply) {
    if (checkpoints == null) {
      waitingRequests.add(() -> onMessage(context, request, reply));
      return;
    }
    S next = request.id() == 0 ? state : schema.append(state, request.id());
    state = next;
    freezeAt(Freeze.BEFORE_SAVE, request);
    checkpoints.save(next, isSaved -> reply.send(createReceipt(schema, next, request, isSaved)));
    freezeAt(Freeze.AFTER_SAVE, request);
  }

  @Override
  public boolean isStateDurable() {
    return true;
  }

  static <S> Receipt createReceipt(Schema<S> schema, S state, Request request, boolean isSaved) {
    List<Long> ids = schema.getIds(state);
    return new Receipt(
        ids.size(), request.id() == 0 ? ids : List.of(), schema.getNewFieldCount(state), isSaved);
  }

  static void freezeAt(Freeze point, Request request) {
    if (request.freeze() == point) {
      try {
        new ProcessBuilder("sh", "-c", "kill -s STOP " + ProcessHandle.current().pid())
            .start()
            .onExit()
            .join();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
