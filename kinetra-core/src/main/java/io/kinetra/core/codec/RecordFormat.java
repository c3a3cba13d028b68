package io.kinetra.core.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record: its length in bytes (int32), then its components, references after a presence byte. */
final class RecordFormat implements ValueFormat {
  private static final int MAX_DEPTH = 64;

  private record Component(MethodHandle accessor, ValueFormat format, boolean isNullable) {}

  private final Class<?> type;
  private final MethodHandle constructor;
  private final List<Component> components = new ArrayList<>();

  RecordFormat(Class<?> type) throws ReflectiveOperationException {
    this.type = type;
    Class<?>[] componentTypes =
        Stream.of(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    Constructor<?> canonical = type.getDeclaredConstructor(componentTypes);
    canonical.setAccessible(true);
    constructor =
        MethodHandles.lookup()
            .unreflectConstructor(canonical)
            .asSpreader(Object[].class, componentTypes.length)
            .asType(MethodType.methodType(Object.class, Object[].class));
  }

  /** Appends a component; it is separate from construction because a type may contain itself. */
  void addComponent(RecordComponent component, ValueFormat format) throws IllegalAccessException {
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    MethodHandle handle =
        MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
    components.add(new Component(handle, format, !component.getType().isPrimitive()));
  }

  @Override
  public void write(Object value, WireWriter writer, int depth) {
    checkDepth(depth);
    int start = writer.writeInt(0).getLength();
    for (Component component : components) {
      Object field = getField(component, value);
      if (component.isNullable()) {
        writer.writeBoolean(field != null);
      }
      if (field != null) {
        component.format().write(field, writer, depth + 1);
      }
    }
    writer.setInt(start - Integer.BYTES, writer.getLength() - start);
  }

  @Override
  public Object read(WireReader reader, int depth) {
    checkDepth(depth);
    int length = reader.readInt();
    WireReader body = new WireReader().wrap(reader.getBuffer(), reader.skip(length), length);
    @Nullable Object[] fields = new Object[components.size()];
    for (int i = 0; i < fields.length; i++) {
      Component component = components.get(i);
      if (body.getRemaining() == 0) {
        fields[i] = component.format().getDefault();
      } else if (!component.isNullable() || body.readBoolean()) {
        fields[i] = component.format().read(body, depth + 1);
      }
    }
    try {
      return (Object) constructor.invokeExact(fields);
    } catch (Throwable failure) {
      throw new MalformedMessageException(type.getName() + " rejected its components: " + failure);
    }
  }

  private @Nullable Object getField(Component component, Object value) {
    try {
      return (Object) component.accessor().invokeExact(value);
    } catch (Throwable failure) {
      throw new IllegalStateException("an accessor of " + type.getName() + " failed", failure);
    }
  }

  private void checkDepth(int depth) {
    if (depth >= MAX_DEPTH) {
      throw new MalformedMessageException(type.getName() + " is nested deeper than " + MAX_DEPTH);
    }
  }
}
