package io.kinetra.benchmarks.worker;

import io.kinetra.benchmarks.worker.PekkoBackend.Call;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.pekko.actor.ExtendedActorSystem;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.ActorRefResolver;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.serialization.ByteBufferSerializer;
import org.apache.pekko.serialization.SerializerWithStringManifest;

/** Encodes the benchmark's messages directly in Artery's buffers, and caches reply references. */
public final class PekkoSerializer extends SerializerWithStringManifest
    implements ByteBufferSerializer {
  private static final int IDENTIFIER = 4_242;
  private static final int MAX_LENGTH = 1_024;
  private static final String CALL_MANIFEST = "c";
  private static final String RESPONSE_MANIFEST = "r";

  private final ExtendedActorSystem system;
  private final Map<ActorRef<Object>, String> pathsByRef = new ConcurrentHashMap<>();
  private final Map<String, ActorRef<Object>> refsByPath = new ConcurrentHashMap<>();

  public PekkoSerializer(ExtendedActorSystem system) {
    this.system = system;
  }

  @Override
  public int identifier() {
    return IDENTIFIER;
  }

  @Override
  public String manifest(Object message) {
    return message instanceof Call ? CALL_MANIFEST : RESPONSE_MANIFEST;
  }

  @Override
  public void toBinary(Object message, ByteBuffer buffer) {
    if (message instanceof Call call) {
      writeText(call.name(), buffer);
      writeBytes(
          call.request().payload(),
          buffer.putInt(call.request().nameIndex()).putLong(call.request().tag()));
      writeText(
          pathsByRef.computeIfAbsent(
              call.replyTo(), ref -> getResolver().toSerializationFormat(ref)),
          buffer);
    } else {
      Response response = (Response) message;
      buffer.putInt(response.nameIndex()).putLong(response.tag()).putInt(response.digest());
      buffer.putInt(response.counter()).put((byte) response.host());
    }
  }

  @Override
  public byte[] toBinary(Object message) {
    byte[] bytes = new byte[MAX_LENGTH];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    toBinary(message, buffer);
    return Arrays.copyOf(bytes, buffer.position());
  }

  @Override
  public Object fromBinary(ByteBuffer buffer, String manifest) {
    if (manifest.equals(RESPONSE_MANIFEST)) {
      return new Response(
          buffer.getInt(), buffer.getLong(), buffer.getInt(), buffer.getInt(), buffer.get());
    }
    return new Call(
        readText(buffer),
        new Request(buffer.getInt(), buffer.getLong(), readBytes(buffer)),
        refsByPath.computeIfAbsent(readText(buffer), path -> getResolver().resolveActorRef(path)));
  }

  @Override
  public Object fromBinary(byte[] bytes, String manifest) {
    return fromBinary(ByteBuffer.wrap(bytes), manifest);
  }

  private ActorRefResolver getResolver() {
    return ActorRefResolver.get(Adapter.toTyped(system));
  }

  private static void writeText(String text, ByteBuffer buffer) {
    writeBytes(text.getBytes(StandardCharsets.ISO_8859_1), buffer);
  }

  private static void writeBytes(byte[] bytes, ByteBuffer buffer) {
    buffer.put((byte) bytes.length).put(bytes);
  }

  private static String readText(ByteBuffer buffer) {
    return new String(readBytes(buffer), StandardCharsets.ISO_8859_1);
  }

  private static byte[] readBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[Byte.toUnsignedInt(buffer.get())];
    buffer.get(bytes);
    return bytes;
  }
}
