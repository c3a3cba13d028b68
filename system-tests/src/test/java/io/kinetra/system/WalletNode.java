package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Application;
import io.kinetra.api.Outcome;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** A cluster of one node with wallets and alarms, which can restart with another store. */
final class WalletNode implements AutoCloseable {
  private final EmbeddedCluster cluster =
      new EmbeddedCluster(1, builder -> builder.addKind(Wallet.KIND).addKind(Alarm.KIND));
  private final Path dataDirectory;
  private KinetraNode node;

  WalletNode(Path dataDirectory) throws IOException {
    this.dataDirectory = dataDirectory;
  }

  /** Starts the node. As in an application's {@code configure}, nobody closes its store. */
  KinetraNode start(String storeUrl) throws IOException {
    return start(JdbcCheckpointStore.open(storeUrl));
  }

  KinetraNode start(Application store) throws IOException {
    node =
        cluster.startNode(0, builder -> builder.addApplication(store).dataDirectory(dataDirectory));
    return node;
  }

  void stop() {
    node.close();
  }

  void crash() {
    node.abort();
  }

  /** Removes what the data directory knows of the node's saves, as a new directory would lack. */
  void deleteRecordOfSaves() throws IOException {
    Files.delete(dataDirectory.resolve("store_writes"));
  }

  void acceptStore() throws IOException {
    node.acceptStore();
  }

  boolean hasProblem(String reason) {
    return node.findServiceProblems().toString().contains(reason);
  }

  /** Waits until the node names {@code reason}, and checks that it then confirms nothing. */
  void waitForRefusal(String reason) throws Exception {
    waitUntil(() -> hasProblem(reason));
    assertThat(requestPurchase("a", 0).get()).isNotInstanceOf(Outcome.Ok.class);
    assertThat(node.getStatus().isReady()).isFalse();
  }

  CompletableFuture<Outcome<Long>> requestPurchase(String wallet, long price) {
    return node.ask(Wallet.KIND.getRef(wallet), new Wallet.Buy(UUID.randomUUID(), price));
  }

  /** Repeats the request until it has a reply. */
  <M, R> R ask(ActorRef<M, R> target, M message) throws Exception {
    AtomicReference<Outcome<R>> outcome = new AtomicReference<>();
    waitUntil(
        () -> {
          outcome.set(node.ask(target, message).get());
          return outcome.get() instanceof Outcome.Ok;
        });
    return ((Outcome.Ok<R>) outcome.get()).value();
  }

  /** Spends {@code price} coins, and returns how many the wallet has spent in all. */
  long spendCoins(String wallet, long price) throws Exception {
    return Wallet.NEW.coins()
        - ask(Wallet.KIND.getRef(wallet), new Wallet.Buy(UUID.randomUUID(), price));
  }

  @Override
  public void close() {
    cluster.close();
  }
}
