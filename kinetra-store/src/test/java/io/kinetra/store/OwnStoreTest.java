package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Application;
import io.kinetra.api.FencedStore;
import io.kinetra.core.actor.ApplicationCatalog;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class OwnStoreTest {
  /** Like a proxy of Spring, it forwards each method, including the default ones. */
  private static CheckpointStore createProxy(CheckpointStore target, List<String> methodNames) {
    return (CheckpointStore)
        Proxy.newProxyInstance(
            CheckpointStore.class.getClassLoader(),
            new Class<?>[] {CheckpointStore.class},
            (proxy, method, arguments) -> {
              methodNames.add(method.getName());
              try {
                return method.invoke(target, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @Test
  @ExpectedToFail("The node calls the target to which the proxy has forwarded configure")
  void callsAStoreThroughItsProxy() throws Exception {
    List<String> methodNames = new ArrayList<>();
    CheckpointStore proxy = createProxy(new InMemoryCheckpointStore(), methodNames);

    ApplicationCatalog.of(List.of(proxy)).findStore().getStoreId();

    assertThat(methodNames).contains("getStoreId");
  }

  /** The fixture has only {@code load} and {@code save}, and was compiled against release 0.2.0. */
  @Test
  void refusesAStoreThatCannotTransferAClaimAtomically() throws Exception {
    try (InputStream input = getClass().getResourceAsStream("TwoMethodStore-0.2.0.bytecode")) {
      Class<?> type = MethodHandles.lookup().defineClass(input.readAllBytes());
      CheckpointStore store = (CheckpointStore) type.getConstructor().newInstance();

      assertThatThrownBy(() -> ApplicationCatalog.of(List.of(store)))
          .hasMessageContaining("TwoMethodStore must implement CheckpointStore.transferAll");
      CheckpointStore proxy = createProxy(store, new ArrayList<>());
      assertThatThrownBy(() -> ApplicationCatalog.of(List.of(proxy)))
          .hasMessageContaining("TwoMethodStore must implement CheckpointStore.transferAll");
    }
  }

  @Test
  void identifiesTheClustersStoreByTheCheckpointStore(@TempDir Path directory) throws Exception {
    FencedStore ownStore =
        new FencedStore() {
          @Override
          public long getStoreId() {
            return 1L << 32;
          }
        };
    try (JdbcCheckpointStore store = JdbcCheckpointStore.openEmbedded(directory.resolve("a.db"))) {
      ApplicationCatalog catalog =
          ApplicationCatalog.of(
              List.<Application>of(store, builder -> builder.setFencedStore(ownStore)));

      assertThat(catalog.findStore().getStoreId()).isEqualTo(store.getStoreId());
    }
  }

  @Test
  void acceptsAStoreThatLocksAroundTheDefaultTransfer() throws Exception {
    InMemoryCheckpointStore rows = new InMemoryCheckpointStore();
    CheckpointStore store =
        new CheckpointStore() {
          @Override
          public synchronized Loaded load(Writer writer) {
            return rows.load(writer);
          }

          @Override
          public synchronized boolean save(Write write) {
            return rows.save(write);
          }

          @Override
          public synchronized List<Boolean> transferAll(List<Transfer> transfers) throws Exception {
            return CheckpointStore.super.transferAll(transfers);
          }
        };
    ApplicationCatalog.of(List.of(store));
    store.load(new CheckpointStore.Writer("wallet", "a", 5));
    CheckpointStore.Writer successor = new CheckpointStore.Writer("wallet", "a", 9);

    assertThat(
            store.transferAll(
                List.of(
                    new CheckpointStore.Transfer(4, successor),
                    new CheckpointStore.Transfer(5, successor))))
        .containsExactly(false, true);
  }

  private static CheckpointStore createStoreWithoutTokens() {
    InMemoryCheckpointStore rows = new InMemoryCheckpointStore();
    return new CheckpointStore() {
      @Override
      public Loaded load(Writer writer) {
        Loaded loaded = rows.load(writer);
        return new Loaded(loaded.isOwner(), loaded.state());
      }

      @Override
      public boolean save(Write write) {
        return rows.save(write);
      }
    };
  }

  @Test
  @ExpectedToFail(
      value = "The default transfer cannot move a claim whose token the store does not name",
      withExceptions = IllegalStateException.class)
  void transfersTheSourcesClaimAlthoughTheStoreNamesNoToken() throws Exception {
    CheckpointStore store = createStoreWithoutTokens();
    store.load(new CheckpointStore.Writer("wallet", "a", 5));
    CheckpointStore.Writer successor = new CheckpointStore.Writer("wallet", "a", 9);

    assertThat(store.transferAll(List.of(new CheckpointStore.Transfer(5, successor))))
        .containsExactly(true);
  }

  @Test
  void transfersNoClaimWhoseTokenTheStoreDoesNotName() throws Exception {
    CheckpointStore store = createStoreWithoutTokens();
    CheckpointStore.Writer holder = new CheckpointStore.Writer("wallet", "a", 7);
    store.load(holder);
    CheckpointStore.Writer successor = new CheckpointStore.Writer("wallet", "a", 9);

    assertThatThrownBy(() -> store.transferAll(List.of(new CheckpointStore.Transfer(5, successor))))
        .hasMessageContaining("fencingToken");
    assertThat(store.load(holder).isOwner()).isTrue();
  }
}
