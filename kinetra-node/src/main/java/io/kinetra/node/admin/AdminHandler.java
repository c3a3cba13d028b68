package io.kinetra.node.admin;

import java.io.IOException;
import java.io.OutputStream;

/** Serves one administrative command on a worker thread, where it may block. */
@FunctionalInterface
public interface AdminHandler {
  /** Writes a response of any length; an exception's message reaches the caller. */
  void handle(String argument, OutputStream response) throws IOException, InterruptedException;
}
