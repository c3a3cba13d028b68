package io.kinetra.recording;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the payload of a {@link EntryType#DATAGRAM} or {@link EntryType#SEND} entry by how it
 * differs from the last one of that type, peer and length: a common prefix, and a prediction for
 * each remaining {@linkplain Tokens token}. It knows no message layout, so a change of the protocol
 * can only make a file larger. An instance either encodes or decodes the entries of one segment.
 */
final class DatagramModel {
  static final int MAX_PAYLOAD_LENGTH = 96;

  private static final int MAX_PEER_COUNT = 8_192;
  private static final int MAX_REFERENCE_COUNT = 32_768;

  /** The score of a source fades by one part in 2 to this power with each token. */
  private static final int SCORE_DECAY_SHIFT = 5;

  private static final int HIT_SCORE = 1 << 10;

  private static final long MAX_RESIDUAL = 1 << 20;

  /**
   * Where a token comes from. The file stores the index; an advanced reference and a literal are
   * followed by a value.
   */
  private enum Source {
    REFERENCE,
    LAST_RECEIVED,
    LAST_SENT,
    CLOCK,
    /** The reference's token plus the time since then, as for a reading of the peer's clock. */
    ADVANCED_REFERENCE,
    LITERAL,
    /** The clock at the time of the reference, as for an echo of the answer to it. */
    REFERENCE_CLOCK;

    static final List<Source> ALL = List.of(values());
  }

  private record Reference(
      @SuppressWarnings("ArrayRecordComponent") byte[] payload, long timeNanos) {}

  /** The least recently used peer is first, so periodic senders have small indexes. */
  private final LongArrayList peers = new LongArrayList();

  private final Long2ObjectOpenHashMap<Reference> references = new Long2ObjectOpenHashMap<>();
  private long[] lastReceivedTokens = new long[0];
  private long[] lastSentTokens = new long[0];

  private final int tickShift;

  /** For each entry type, length and token index, how often each source has lately predicted it. */
  private final Int2ObjectOpenHashMap<int[]> scoresByPosition = new Int2ObjectOpenHashMap<>();

  /** Peers differ in the lengths of their clock readings, and each keeps its own. */
  private final Long2IntOpenHashMap lastLengths = new Long2IntOpenHashMap();

  private final boolean predictsLengths;

  // The current entry.
  private long[] referenceTokens = new long[0];
  private long nowTicks;
  private long elapsedTicks;

  /** Messages hold clock readings in units of 2^10 ns up to format version 2, and then 2^20 ns. */
  DatagramModel(int formatVersion) {
    predictsLengths = formatVersion >= 3;
    tickShift = formatVersion < 3 ? 10 : 20;
  }

  /** Writes what repeats among entries to {@code layout}, and the rest to {@code values}. */
  void encodePayload(
      EntryType type, long timeNanos, byte[] payload, WireWriter layout, WireWriter values) {
    long peer = Tokens.splitBytes(payload, 0)[0];
    encodePeer(peer, layout, values);
    long key = computeKey(type, peer, payload.length);
    Reference reference = getReference(key, peer, timeNanos);
    int mismatch = Arrays.mismatch(payload, reference.payload());
    int prefixLength = mismatch < 0 ? payload.length : mismatch;
    layout.writeByte(payload.length ^ getLastLength(type, peer)).writeByte(prefixLength);
    setLastLength(type, peer, payload.length);
    beginEntry(reference, prefixLength, timeNanos);
    long[] tokens = Tokens.splitBytes(payload, prefixLength);
    for (int index = 0; index < tokens.length; index++) {
      Source source =
          chooseSource(
              tokens[index],
              index,
              (payload.length << Byte.SIZE | index) << 1 | (type == EntryType.SEND ? 1 : 0));
      layout.writeByte(Source.ALL.indexOf(source));
      if (source == Source.ADVANCED_REFERENCE) {
        values.writeSignedVarLong(tokens[index] - predictToken(source, index));
      } else if (source == Source.LITERAL) {
        layout.writeVarLong(Long.rotateLeft(tokens[index], Byte.SIZE));
      }
    }
    finishEntry(type, key, new Reference(payload, timeNanos), tokens);
  }

  /** Reverses {@link #encodePayload}. */
  byte[] decodePayload(EntryType type, long timeNanos, WireReader layout, WireReader values) {
    long peer = decodePeer(layout, values);
    int length = layout.readUnsignedByte() ^ getLastLength(type, peer);
    setLastLength(type, peer, length);
    int prefixLength = layout.readUnsignedByte();
    long key = computeKey(type, peer, length);
    Reference reference = getReference(key, peer, timeNanos);
    if (prefixLength > reference.payload().length) {
      throw new MalformedMessageException(
          "prefixLength=" + prefixLength + " exceeds its reference");
    }
    beginEntry(reference, prefixLength, timeNanos);
    WireWriter writer = new WireWriter(length).writeRawBytes(reference.payload(), 0, prefixLength);
    for (int index = 0; writer.getLength() < length; index++) {
      Source source = layout.readChoice(Source.ALL);
      long token =
          switch (source) {
            case LITERAL -> Long.rotateRight(layout.readVarLong(), Byte.SIZE);
            case ADVANCED_REFERENCE -> predictToken(source, index) + values.readSignedVarLong();
            default -> predictToken(source, index);
          };
      Tokens.writeToken(token, writer);
    }
    byte[] payload = writer.toByteArray();
    finishEntry(
        type, key, new Reference(payload, timeNanos), Tokens.splitBytes(payload, prefixLength));
    return payload;
  }

  /** Writes 0 for the latest peer, 1 and an index for another known one, or 2 and its token. */
  private void encodePeer(long peer, WireWriter layout, WireWriter values) {
    if (!peers.isEmpty() && peers.topLong() == peer) {
      layout.writeByte(0);
      return;
    }
    int index = peers.indexOf(peer);
    layout.writeByte(index >= 0 ? 1 : 2);
    values.writeVarLong(index >= 0 ? index : peer);
    movePeerToEnd(index, peer);
  }

  private long decodePeer(WireReader layout, WireReader values) {
    int kind = layout.readUnsignedByte();
    if (kind == 2) {
      movePeerToEnd(-1, values.readVarLong());
    } else {
      int index = kind == 0 ? peers.size() - 1 : values.readVarInt();
      if (index < 0 || index >= peers.size()) {
        throw new MalformedMessageException("peer index=" + index + " is unknown");
      }
      movePeerToEnd(index, peers.getLong(index));
    }
    return peers.topLong();
  }

  private void movePeerToEnd(int index, long peer) {
    if (index >= 0 || peers.size() == MAX_PEER_COUNT) {
      peers.removeLong(Math.max(index, 0));
    }
    peers.add(peer);
  }

  private int getLastLength(EntryType type, long peer) {
    return lastLengths.get(computeKey(type, peer, 0));
  }

  private void setLastLength(EntryType type, long peer, int length) {
    if (lastLengths.size() == MAX_REFERENCE_COUNT) {
      lastLengths.clear();
    }
    if (predictsLengths) {
      lastLengths.put(computeKey(type, peer, 0), length);
    }
  }

  /** A collision only makes a prediction worse. */
  private static long computeKey(EntryType type, long peer, int length) {
    return Long.rotateLeft(peer, Byte.SIZE + 1) ^ (length << 1 | (type == EntryType.SEND ? 1 : 0));
  }

  private Reference getReference(long key, long peer, long timeNanos) {
    Reference reference = references.get(key);
    if (reference != null) {
      return reference;
    }
    WireWriter address = new WireWriter(Long.BYTES);
    Tokens.writeToken(peer, address);
    return new Reference(address.toByteArray(), timeNanos);
  }

  private void beginEntry(Reference reference, int prefixLength, long timeNanos) {
    referenceTokens = Tokens.splitBytes(reference.payload(), prefixLength);
    nowTicks = timeNanos >> tickShift;
    elapsedTicks = nowTicks - (reference.timeNanos() >> tickShift);
  }

  private void finishEntry(EntryType type, long key, Reference entry, long[] tokens) {
    if (references.size() == MAX_REFERENCE_COUNT) {
      references.clear();
    }
    references.put(key, entry);
    if (type == EntryType.SEND) {
      lastSentTokens = tokens;
    } else {
      lastReceivedTokens = tokens;
    }
  }

  /** Of the sources that fit, takes the one that usually does, so that the layout repeats. */
  private Source chooseSource(long token, int index, int position) {
    int[] scores = scoresByPosition.computeIfAbsent(position, unused -> new int[Source.ALL.size()]);
    Source best = Source.LITERAL;
    int bestScore = -1;
    for (int i = 0; i < scores.length; i++) {
      Source source = Source.ALL.get(i);
      long distance =
          source == Source.LITERAL ? MAX_RESIDUAL : Math.abs(token - predictToken(source, index));
      boolean isAdvanced = source == Source.ADVANCED_REFERENCE;
      // An advanced reference also needs a value, so its hits count for less.
      int gain =
          isAdvanced ? (distance <= 1 ? HIT_SCORE * 3 / 4 : 0) : (distance == 0 ? HIT_SCORE : 0);
      scores[i] += gain - (scores[i] >> SCORE_DECAY_SHIFT);
      if (distance < (isAdvanced ? MAX_RESIDUAL : 1) && scores[i] > bestScore) {
        best = source;
        bestScore = scores[i];
      }
    }
    return best;
  }

  private long predictToken(Source source, int index) {
    return switch (source) {
      case REFERENCE -> getToken(referenceTokens, index);
      case LAST_RECEIVED -> getToken(lastReceivedTokens, index);
      case LAST_SENT -> getToken(lastSentTokens, index);
      case CLOCK -> Tokens.encodeNumber(nowTicks);
      case ADVANCED_REFERENCE -> getToken(referenceTokens, index) + elapsedTicks;
      case LITERAL -> 0;
      case REFERENCE_CLOCK -> Tokens.encodeNumber(nowTicks - elapsedTicks);
    };
  }

  private static long getToken(long[] tokens, int index) {
    return index < tokens.length ? tokens[index] : 0;
  }
}
