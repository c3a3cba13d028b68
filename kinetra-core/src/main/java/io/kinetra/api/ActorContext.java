package io.kinetra.api;

/** The view that one activation has of itself and of the cluster. */
public interface ActorContext<M, R> extends ActorSystem {
  /** Returns an unpinned reference to this actor's name. */
  ActorRef<M, R> getSelf();

  /** Returns a number greater than the token of every earlier activation of this name. */
  long getFencingToken();

  /** Sends {@code update} to every watcher; a watcher behind a full link skips it. */
  void publish(R update);

  /** Stops this activation after the current callback and releases its name. */
  void stop();
}
