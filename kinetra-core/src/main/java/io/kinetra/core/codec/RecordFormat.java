package io.kinetra.core.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;

/**
 * A record: its length in bytes (int32), then its components, references after a presence byte.
 *
 * <p>This class is a template that is never loaded by name. {@link RecordCompiler} defines a hidden
 * copy for each record type, in which the handles are constants, so the JIT compiler inlines them.
 */
final class RecordFormat implements ValueFormat {
  private static final List<?> CLASS_DATA = RecordCompiler.getClassData(MethodHandles.lookup());
  private static final String TYPE_NAME = (String) CLASS_DATA.get(0);
  private static final MethodHandle COMPONENT_WRITER = (MethodHandle) CLASS_DATA.get(1);
  private static final MethodHandle COMPONENT_READER = (MethodHandle) CLASS_DATA.get(2);

  @Override
  public void write(Object value, WireWriter writer, int depth) {
    RecordCompiler.checkDepth(TYPE_NAME, depth);
    int start = writer.writeInt(0).getLength();
    try {
      COMPONENT_WRITER.invokeExact(value, writer, depth + 1);
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("an accessor of " + TYPE_NAME + " failed", failure);
    }
    writer.setInt(start - Integer.BYTES, writer.getLength() - start);
  }

  @Override
  public Object read(WireReader reader, int depth) {
    RecordCompiler.checkDepth(TYPE_NAME, depth);
    int outerLimit = reader.enter(reader.readInt());
    try {
      return (Object) COMPONENT_READER.invokeExact(reader, depth + 1);
    } catch (MalformedMessageException | OutOfMemoryError failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new MalformedMessageException(
          TYPE_NAME + " rejected its components: " + failure, failure);
    } finally {
      reader.leave(outerLimit);
    }
  }
}
