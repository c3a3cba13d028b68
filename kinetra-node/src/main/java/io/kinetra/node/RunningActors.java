package io.kinetra.node;

import io.kinetra.api.ActorDirectory;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.support.DaemonThreads;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.RandomAccess;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Both ends of the admin command that lists a node's running actors. The response is a byte that
 * says whether the node has the kind, and then the sorted keys, of which one beyond the limit shows
 * that there are more.
 *
 * <p>Neither end holds an object for each name, or one large array of references. With a million
 * names, that made each collection pause the node for over 50 ms.
 */
public final class RunningActors {
  static final String COMMAND = "list-running-actors";

  private static final int SCAN_TIMEOUT_SECONDS = 10;
  private static final int RESPONSE_TIMEOUT_MILLIS = 15_000;
  private static final int MAX_CONNECTION_COUNT = 64;

  private static final Codec<ActorDirectory.Query> QUERY_CODEC =
      Codecs.forType(ActorDirectory.Query.class);

  /** One sequence of sorted and encoded keys, from {@link #key} on. */
  private static final class Cursor {
    final int index;
    final WireReader reader;
    int offset;
    ActorKey key;

    Cursor(int index, WireReader reader) {
      this.index = index;
      this.reader = reader;
      offset = reader.getPosition();
      key = ActorKey.read(reader);
    }
  }

  /** Decodes each entry from its node's response when it is read. */
  private static final class EntryList extends AbstractList<ActorDirectory.Entry>
      implements RandomAccess {
    private final List<String> hosts = new ArrayList<>();
    private final List<WireReader> responses = new ArrayList<>();
    private final IntArrayList hostIndexes = new IntArrayList();
    private final IntArrayList offsets = new IntArrayList();

    @Override
    public ActorDirectory.Entry get(int index) {
      int hostIndex = hostIndexes.getInt(index);
      byte[] bytes = responses.get(hostIndex).getBuffer();
      int offset = offsets.getInt(index);
      return new ActorDirectory.Entry(
          ActorKey.read(new WireReader().wrap(bytes, offset, bytes.length - offset)).getName(),
          hosts.get(hostIndex));
    }

    @Override
    public int size() {
      return offsets.size();
    }
  }

  private RunningActors() {}

  /**
   * Asks {@code nodes} in parallel, and merges their answers; see {@link
   * ActorDirectory#listRunning}.
   */
  public static ActorDirectory.Page collect(
      AdminClient admin, List<NodeAddress> nodes, ActorDirectory.Query query) throws IOException {
    AdminClient client = admin.withResponseTimeout(RESPONSE_TIMEOUT_MILLIS);
    ExecutorService executor =
        Executors.newFixedThreadPool(MAX_CONNECTION_COUNT, DaemonThreads.createFactory("list"));
    List<Future<byte[]>> responses =
        nodes.stream()
            .map(
                node ->
                    executor.submit(
                        () -> {
                          ByteArrayOutputStream response = new ByteArrayOutputStream();
                          client.call(node, COMMAND, encodeQuery(query), response);
                          return response.toByteArray();
                        }))
            .toList();
    executor.shutdown();
    EntryList entries = new EntryList();
    List<String> failures = new ArrayList<>();
    boolean hasKind = false;
    for (int index = 0; index < nodes.size(); index++) {
      try {
        WireReader reader = new WireReader().wrap(responses.get(index).get());
        hasKind |= reader.readBoolean();
        entries.responses.add(reader);
        entries.hosts.add(nodes.get(index).toString());
      } catch (ExecutionException e) {
        failures.add(String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the listing was interrupted");
      }
    }
    if (!hasKind && failures.isEmpty()) {
      throw new IOException("no member runs kind '" + query.kindName() + "'");
    }
    boolean hasMore =
        mergeKeys(
            entries.responses,
            query.limit(),
            cursor -> {
              entries.hostIndexes.add(cursor.index);
              entries.offsets.add(cursor.offset);
            });
    return new ActorDirectory.Page(entries, hasMore, failures);
  }

  /**
   * Passes the first {@code limit} distinct keys to {@code sink}, and returns whether more follow.
   * A key repeats if its actor has moved during the scans.
   */
  private static boolean mergeKeys(List<WireReader> sequences, int limit, Consumer<Cursor> sink) {
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>((left, right) -> left.key.compareName(right.key));
    for (int index = 0; index < sequences.size(); index++) {
      if (sequences.get(index).getRemaining() > 0) {
        cursors.add(new Cursor(index, sequences.get(index)));
      }
    }
    ActorKey lastKey = null;
    for (int count = 0; !cursors.isEmpty(); ) {
      Cursor cursor = cursors.remove();
      if (!cursor.key.equals(lastKey)) {
        if (count++ == limit) {
          return true;
        }
        lastKey = cursor.key;
        sink.accept(cursor);
      }
      if (cursor.reader.getRemaining() > 0) {
        cursor.offset = cursor.reader.getPosition();
        cursor.key = ActorKey.read(cursor.reader);
        cursors.add(cursor);
      }
    }
    return false;
  }

  /** Returns the argument of a listing command. */
  public static String encodeQuery(ActorDirectory.Query query) {
    return HexFormat.of().formatHex(Codecs.toBytes(QUERY_CODEC, query));
  }

  static ActorDirectory.Query decodeQuery(String argument) {
    return Codecs.fromBytes(QUERY_CODEC, HexFormat.of().parseHex(argument));
  }

  static void respond(NodeRuntime runtime, String argument, OutputStream response)
      throws IOException, InterruptedException {
    ActorDirectory.Query query = decodeQuery(argument);
    int kindId = ActorKey.computeKindId(query.kindName());
    List<WireReader> sequences = new ArrayList<>();
    for (CompletableFuture<List<List<ActorKey>>> scan :
        runtime.cores.stream().map(core -> core.data.requestRunningKeys(kindId)).toList()) {
      AdminCommands.awaitResult(scan.orTimeout(SCAN_TIMEOUT_SECONDS, TimeUnit.SECONDS))
          .forEach(keys -> sequences.add(selectKeys(keys, query)));
    }
    WireWriter writer =
        new WireWriter()
            .writeBoolean(
                runtime.catalog.getKinds().stream()
                    .anyMatch(kind -> kind.name().equals(query.kindName())));
    mergeKeys(sequences, query.limit() + 1, cursor -> cursor.key.write(writer));
    response.write(writer.getBuffer(), 0, writer.getLength());
  }

  /** Sorts and encodes the keys of one step of a scan that match {@code query}. */
  private static WireReader selectKeys(List<ActorKey> keys, ActorDirectory.Query query) {
    ActorKey afterKey =
        query.afterName().isEmpty() ? null : ActorKey.of(query.kindName(), query.afterName());
    WireWriter writer = new WireWriter();
    keys.stream()
        .filter(key -> afterKey == null || key.compareName(afterKey) > 0)
        .filter(key -> query.prefix().isEmpty() || key.getName().startsWith(query.prefix()))
        .sorted(ActorKey::compareName)
        .limit(query.limit() + 1L)
        .forEach(key -> key.write(writer));
    keys.clear();
    return new WireReader().wrap(writer.getBuffer(), 0, writer.getLength());
  }
}
