package io.kinetra.client;

/** A watch or a subscription. */
public interface ChannelHandle extends AutoCloseable {
  /** Ends it. Only a callback that is already running on another thread may still finish. */
  @Override
  void close();
}
