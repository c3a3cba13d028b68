package io.kinetra.harness.child;

import io.kinetra.api.ActorSystem;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeBuilder;
import io.kinetra.trace.NodeAddresses;
import java.io.IOException;
import java.util.function.Consumer;

/** Extra code in every node process of a run. It needs a public constructor without parameters. */
public interface NodeExtension {
  /**
   * Adds to the node before it starts.
   *
   * @param notes passes one line of text to the run's listener, from any thread
   * @return a task that runs on the data loop when the load is scheduled
   */
  Consumer<ActorSystem> install(
      NodeBuilder builder, NodePlan plan, NodeAddresses addresses, Consumer<String> notes);

  /** Runs when the node has started. */
  default void onStart(KinetraNode node) throws IOException {}
}
