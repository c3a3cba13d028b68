package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.FencedStore;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.model.StoreEpoch;
import java.io.InputStream;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Retention(RetentionPolicy.RUNTIME)
  private @interface Transactional {}

  /** Its steps are atomic only through a proxy. */
  private static final class AnnotatedStore implements CheckpointStore {
    private final InMemoryCheckpointStore rows = new InMemoryCheckpointStore();

    @Override
    @Transactional
    public Loaded load(Writer writer) {
      return rows.load(writer);
    }

    @Override
    public boolean save(Write write) {
      return rows.save(write);
    }

    @Override
    public List<Boolean> transferAll(List<Transfer> transfers) {
      return rows.transferAll(transfers);
    }
  }

  @Test
  void callsAStoreThroughItsProxy() throws Exception {
    List<String> methodNames = new ArrayList<>();
    CheckpointStore proxy = createProxy(new AnnotatedStore(), methodNames);
    ApplicationCatalog catalog = ApplicationCatalog.of(List.of(builder -> builder.addStore(proxy)));
    StoreEpochLink link = catalog.fencedStores.findEpochLink();
    link.setMembership(new StoreMembership(1, 1, 1, "host:1", StoreEpoch.NONE, false, true));
    link.guard.verifyEpoch(true);
    methodNames.clear();
    byte[] writer =
        Codecs.toBytes(
            CheckpointStore.LOAD.inputCodec(), new CheckpointStore.Writer("wallet", "a", 5));

    catalog.executeEffect(
        CheckpointStore.LOAD.name(),
        Codecs.toBytes(ApplicationCatalog.BATCH_CODEC, List.of(writer)),
        result -> assertThat(result.isSuccess()).isTrue());

    assertThat(methodNames).contains("loadAll");
  }

  @Test
  void refusesToBypassTheProxyOfAnAnnotatedStore() {
    CheckpointStore proxy = createProxy(new AnnotatedStore(), new ArrayList<>());

    assertThatThrownBy(() -> ApplicationCatalog.of(List.of(proxy)))
        .hasMessageContainingAll("AnnotatedStore is annotated @Transactional", "addStore");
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

      @Override
      public List<Boolean> transferAll(List<Transfer> transfers) throws Exception {
        return CheckpointStore.super.transferAll(transfers);
      }
    };
  }

  @Test
  void refusesAtItsStartAStoreThatCannotTransferAClaimedName() {
    ApplicationCatalog catalog = ApplicationCatalog.of(List.of(createStoreWithoutTokens()));

    assertThatThrownBy(catalog.fencedStores.findEpochLink().guard::checkBeforeJoin)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("transferAll must return true", "fencingToken");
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
