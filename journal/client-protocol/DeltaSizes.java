import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.zip.Deflater;

/** Prints the table of journal/client-protocol.md: {@code java DeltaSizes.java}. */
public final class DeltaSizes {
  private static final int TICK_COUNT = 3_000;
  private static final int MIN_MATCH_LENGTH = 4;
  private static final int MAX_NEAR_DISTANCE = 12;
  private static final int ANCHOR_LENGTH = 8;

  public static void main(String[] arguments) {
    Map<String, List<byte[]>> traces = new LinkedHashMap<>();
    traces.put("JSON, integers", createMatch("%.0f", 1, false));
    traces.put("JSON, 2 decimals", createMatch("%.2f", 1, false));
    traces.put("JSON, 2 decimals, half move", createMatch("%.2f", 0.5, false));
    traces.put("JSON, 2 decimals, joins and sorting", createMatch("%.2f", 1, true));
    traces.put("JSON, whole doubles", createMatch("%s", 1, false));
    traces.put("Binary, float32", createMatch("", 1, false));
    traces.put("4 KiB, a twentieth changes", createState(51));
    traces.put("4 KiB, all changes", createState(8_192));
    Map<String, Supplier<BinaryOperator<byte[]>>> encoders = new LinkedHashMap<>();
    encoders.put("whole", () -> (base, next) -> next);
    encoders.put("deflate stream", () -> createDeflater(false));
    encoders.put("deflate dictionary", () -> createDeflater(true));
    encoders.put("same offset", () -> (base, next) -> encodeEdits(base, next, false));
    encoders.put("edits", () -> (base, next) -> encodeEdits(base, next, true));
    System.out.println("| Body | " + String.join(" | ", encoders.keySet()) + " |");
    traces.forEach(
        (name, trace) -> {
          StringBuilder row = new StringBuilder("| " + name);
          encoders.values().forEach(encoder -> row.append(" | ").append(measure(trace, encoder)));
          System.out.println(row + " |");
          for (int tick = 1; tick < trace.size(); tick++) {
            byte[] base = trace.get(tick - 1);
            byte[] delta = encodeEdits(base, trace.get(tick), true);
            if (!Arrays.equals(applyEdits(base, delta), trace.get(tick))) {
              throw new AssertionError("trace=" + name + " differs at tick=" + tick);
            }
          }
        });
  }

  /** Returns the mean length, and the time for each tick in the fastest of five passes. */
  private static String measure(List<byte[]> trace, Supplier<BinaryOperator<byte[]>> factory) {
    long length = 0;
    long minNanos = Long.MAX_VALUE;
    for (int pass = 0; pass < 5; pass++) {
      BinaryOperator<byte[]> encoder = factory.get();
      long startNanos = System.nanoTime();
      length = 0;
      for (int tick = 1; tick < trace.size(); tick++) {
        byte[] next = trace.get(tick);
        length += Math.min(next.length, encoder.apply(trace.get(tick - 1), next).length);
      }
      minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
    }
    return String.format(
        Locale.ROOT, "%d (%.1f)", length / (TICK_COUNT - 1), minNanos / 1e3 / TICK_COUNT);
  }

  /** Ten players who walk up to 9 units a tick; an empty {@code format} gives a binary body. */
  private static List<byte[]> createMatch(String format, double movingShare, boolean hasChurn) {
    Random random = new Random(1);
    List<double[]> players = new ArrayList<>(); // id, x, y, heading, score
    List<byte[]> trace = new ArrayList<>();
    for (int tick = 0; tick < TICK_COUNT; tick++) {
      if (hasChurn && tick % 30 == 29) {
        players.remove(random.nextInt(10));
      }
      while (players.size() < 10) {
        players.add(
            new double[] {
              random.nextInt(900_000) + 100_000, random.nextInt(1_000), random.nextInt(1_000), 1, 0
            });
      }
      if (hasChurn) {
        players.sort((first, second) -> Double.compare(second[4], first[4]));
      }
      ByteBuffer binary = ByteBuffer.allocate(4 + 10 * 24).order(ByteOrder.LITTLE_ENDIAN);
      binary.putInt(tick);
      List<String> objects = new ArrayList<>();
      for (double[] player : players) {
        if (random.nextDouble() < movingShare) {
          player[3] += random.nextGaussian() / 4;
          player[1] = (player[1] + 9 * Math.cos(player[3]) + 1_000) % 1_000;
          player[2] = (player[2] + 9 * Math.sin(player[3]) + 1_000) % 1_000;
        }
        player[4] += random.nextInt(100) == 0 ? 10 : 0;
        String id = "player-" + (int) player[0];
        objects.add(
            String.format(
                Locale.ROOT,
                "{\"id\":\"%s\",\"x\":" + format + ",\"y\":" + format + ",\"score\":%4$.0f}",
                id, player[1], player[2], player[4]));
        binary.put(id.getBytes(StandardCharsets.UTF_8)).put((byte) 0);
        binary.putFloat((float) player[1]).putFloat((float) player[2]).putShort((short) player[4]);
      }
      String json = "{\"tick\":" + tick + ",\"players\":[" + String.join(",", objects) + "]}";
      trace.add(format.isEmpty() ? binary.array() : json.getBytes(StandardCharsets.UTF_8));
    }
    return trace;
  }

  /** Random bytes, of which each tick replaces {@code wordCount} random words of four. */
  private static List<byte[]> createState(int wordCount) {
    Random random = new Random(1);
    byte[] state = new byte[4_096];
    random.nextBytes(state);
    List<byte[]> trace = new ArrayList<>();
    for (int tick = 0; tick < TICK_COUNT; tick++) {
      for (int index = 0; index < wordCount; index++) {
        ByteBuffer.wrap(state).putInt(4 * random.nextInt(1_024), random.nextInt());
      }
      trace.add(state.clone());
    }
    return trace;
  }

  /** Without a dictionary this is permessage-deflate, which omits the last four bytes. */
  private static BinaryOperator<byte[]> createDeflater(boolean usesDictionary) {
    Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, /* nowrap= */ true);
    byte[] buffer = new byte[16 << 10];
    return (base, next) -> {
      if (usesDictionary) {
        deflater.reset();
        deflater.setDictionary(base);
      }
      deflater.setInput(next);
      int length = deflater.deflate(buffer, 0, buffer.length, Deflater.SYNC_FLUSH);
      return Arrays.copyOf(buffer, length - 4);
    };
  }

  private static byte[] encodeEdits(byte[] base, byte[] next, boolean canShift) {
    ByteArrayOutputStream delta = new ByteArrayOutputStream(256);
    int[] anchors = null;
    int baseIndex = 0;
    int nextIndex = 0;
    while (true) {
      int copyLength = Arrays.mismatch(base, baseIndex, base.length, next, nextIndex, next.length);
      if (copyLength < 0) {
        return delta.toByteArray();
      }
      baseIndex += copyLength;
      nextIndex += copyLength;
      long edit = findNearEdit(base, baseIndex, next, nextIndex, canShift);
      if (edit < 0) {
        anchors = anchors == null && canShift ? indexAnchors(base) : anchors;
        edit = findFarEdit(base, baseIndex, next, nextIndex, anchors);
      }
      int insertLength = (int) (edit >> 32);
      int shift = (int) edit - insertLength;
      int shiftCode = shift << 1 ^ shift >> 31;
      writeVarInt(delta, copyLength);
      delta.write(Math.min(insertLength, 15) << 4 | Math.min(shiftCode, 15));
      if (insertLength >= 15) {
        writeVarInt(delta, insertLength - 15);
      }
      if (shiftCode >= 15) {
        writeVarInt(delta, shiftCode - 15);
      }
      delta.write(next, nextIndex, insertLength);
      nextIndex += insertLength;
      baseIndex += insertLength + shift;
    }
  }

  /** Returns the inserted length above the skipped length of the base, or -1. */
  private static long findNearEdit(
      byte[] base, int baseIndex, byte[] next, int nextIndex, boolean canShift) {
    for (int insert = 0; insert <= 2 * MAX_NEAR_DISTANCE; insert++) {
      for (int code = 0; code <= (canShift ? 6 : 0); code++) {
        int skip = insert + (code >>> 1 ^ -(code & 1));
        if (skip >= 0 && isMatch(base, baseIndex + skip, next, nextIndex + insert, MIN_MATCH_LENGTH)) {
          return (long) insert << 32 | skip;
        }
      }
    }
    return -1;
  }

  private static long findFarEdit(
      byte[] base, int baseIndex, byte[] next, int nextIndex, int[] anchors) {
    for (int insert = 1; nextIndex + insert + ANCHOR_LENGTH <= next.length; insert++) {
      int start = baseIndex + insert;
      boolean isFound = isMatch(base, start, next, nextIndex + insert, MIN_MATCH_LENGTH);
      if (!isFound && anchors != null) {
        start = anchors[hashAnchor(next, nextIndex + insert)];
        isFound = isMatch(base, start, next, nextIndex + insert, ANCHOR_LENGTH);
      }
      if (isFound) {
        return (long) insert << 32 | Integer.toUnsignedLong(start - baseIndex);
      }
    }
    return (long) (next.length - nextIndex) << 32 | (base.length - baseIndex);
  }

  private static int[] indexAnchors(byte[] base) {
    int[] anchors = new int[1 << 12];
    for (int index = 0; index + ANCHOR_LENGTH <= base.length; index++) {
      anchors[hashAnchor(base, index)] = index;
    }
    return anchors;
  }

  private static int hashAnchor(byte[] bytes, int index) {
    return (int) (ByteBuffer.wrap(bytes).getLong(index) * 0x9E3779B97F4A7C15L >>> 52);
  }

  private static boolean isMatch(byte[] base, int baseIndex, byte[] next, int nextIndex, int length) {
    return baseIndex + length <= base.length
        && nextIndex + length <= next.length
        && base[baseIndex] == next[nextIndex]
        && Arrays.equals(base, baseIndex, baseIndex + length, next, nextIndex, nextIndex + length);
  }

  private static byte[] applyEdits(byte[] base, byte[] deltaBytes) {
    ByteBuffer delta = ByteBuffer.wrap(deltaBytes);
    ByteArrayOutputStream next = new ByteArrayOutputStream();
    int baseIndex = 0;
    while (delta.hasRemaining()) {
      int copyLength = readVarInt(delta);
      int token = delta.get() & 0xFF;
      int insertLength = token >> 4 < 15 ? token >> 4 : 15 + readVarInt(delta);
      int shiftCode = (token & 15) < 15 ? token & 15 : 15 + readVarInt(delta);
      next.write(base, baseIndex, copyLength);
      next.write(deltaBytes, delta.position(), insertLength);
      delta.position(delta.position() + insertLength);
      baseIndex += copyLength + insertLength + (shiftCode >>> 1 ^ -(shiftCode & 1));
    }
    next.write(base, baseIndex, base.length - baseIndex);
    return next.toByteArray();
  }

  private static void writeVarInt(ByteArrayOutputStream output, int value) {
    int rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      output.write(rest & 0x7F | 0x80);
    }
    output.write(rest);
  }

  private static int readVarInt(ByteBuffer input) {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = input.get();
      value |= (part & 0x7F) << shift;
      if (part >= 0) {
        return value;
      }
    }
  }
}
