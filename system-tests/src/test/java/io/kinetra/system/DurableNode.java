package io.kinetra.system;

import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Path;
import java.util.List;

/**
 * A host of the durable test applications. Arguments: address, seeds, JDBC URL, data directory,
 * release.
 */
final class DurableNode {
  /** The release that has the example's wallets in place of the tests' own. */
  static final int TRADE_RELEASE = 3;

  private DurableNode() {}

  public static void main(String[] arguments) throws Exception {
    JvmLauncher.exitWithParent();
    KinetraNode.builder()
        .bind(arguments[0])
        .machine(arguments[0])
        .seeds(List.of(arguments[1].split(",")))
        .dataDirectory(Path.of(arguments[3]))
        .addApplication(JdbcCheckpointStore.open(arguments[2]))
        .addApplication(
            Integer.parseInt(arguments[4]) == TRADE_RELEASE
                ? builder ->
                    builder.addKind(io.kinetra.example.match.Wallet.KIND).addKind(TradeLoad.GAME)
                : builder -> builder.addKind(Wallet.KIND).addKind(Alarm.KIND))
        .addApplication(
            arguments[4].equals("1") ? Releases.First.APPLICATION : Releases.Second.APPLICATION)
        .start()
        .drainOnShutdown();
  }
}
