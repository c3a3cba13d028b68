package io.kinetra.recording;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.api.ActorRef;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/**
 * Notes which activation has answered which gateway player, once in each segment so that a segment
 * stands alone. Any thread may note; the data loop's thread writes.
 */
final class CallerLog {
  private static final int STRIPE_COUNT = 16;

  /** A stripe that reaches this size forgets its pairs, which only repeats some notes. */
  private static final int MAX_STRIPE_SIZE = 16_384;

  /** Notes beyond this many wait for their player's next answer. */
  private static final int MAX_WAITING_COUNT = 16_384;

  private record Note(ActorRef<?, ?> actor, long fencingToken, String player) {}

  private final List<LongOpenHashSet> notedHashes =
      Stream.generate(LongOpenHashSet::new).limit(STRIPE_COUNT).toList();
  private final Queue<Note> waitingNotes = new LinkedBlockingQueue<>(MAX_WAITING_COUNT);
  private final WireWriter payload = new WireWriter();

  void noteCaller(ActorRef<?, ?> actor, long fencingToken, String player) {
    long hash =
        Hashing.komihash5_0().hashCharsToLong(player)
            + SeededRandom.deriveSeed(actor.key().getHash(), fencingToken);
    LongOpenHashSet hashes = notedHashes.get((int) (hash >>> Integer.SIZE) & (STRIPE_COUNT - 1));
    synchronized (hashes) {
      if (!hashes.contains(hash) && waitingNotes.offer(new Note(actor, fencingToken, player))) {
        if (hashes.size() == MAX_STRIPE_SIZE) {
          hashes.clear();
        }
        hashes.add(hash);
      }
    }
  }

  void writeNotes(EntrySink sink) {
    for (Note note = waitingNotes.poll(); note != null; note = waitingNotes.poll()) {
      payload.clear().writeString(note.actor().kind().name()).writeString(note.actor().getName());
      sink.append(
          EntryType.CALLER, payload.writeVarLong(note.fencingToken()).writeString(note.player()));
    }
  }

  void beginSegment() {
    for (LongOpenHashSet hashes : notedHashes) {
      synchronized (hashes) {
        hashes.clear();
      }
    }
  }
}
