package io.kinetra.node.loop;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Service;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ActivationRecord;
import io.kinetra.core.actor.ActorExecutor;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the memory that an activation holds through its actor, locals and callbacks. It only
 * reads fields, so it runs no application code and may run beside the actor. The JDK's collections
 * are closed to reflection, which is why it needs {@code sun.misc.Unsafe}.
 */
final class ReachableSize {
  private static final int HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;

  /** The visited objects take memory in a heap that is nearly full. */
  private static final long MAX_OBJECT_COUNT =
      Math.min(2 << 20, Runtime.getRuntime().maxMemory() >> 11);

  private interface FieldReader {
    @Nullable Object readField(Object owner) throws ReflectiveOperationException;
  }

  private record ClassLayout(long byteCount, List<FieldReader> references) {}

  private final Object unsafe;
  private final Method offsetMethod;
  private final Method readMethod;
  private final Map<Class<?>, ClassLayout> layouts = new HashMap<>();
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Object> pending = new ArrayDeque<>();

  private ReachableSize() throws ReflectiveOperationException {
    Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
    Field instance = unsafeClass.getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    unsafe = instance.get(null);
    offsetMethod = unsafeClass.getMethod("objectFieldOffset", Field.class);
    readMethod = unsafeClass.getMethod("getObject", Object.class, long.class);
  }

  /** Returns false only if {@code activation} is known to hold less than {@code minBytes}. */
  static boolean mayHold(Activation<?, ?> activation, long minBytes) {
    try {
      return new ReachableSize().walkFrom(activation, minBytes);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError unsupported) {
      return true;
    }
  }

  private boolean walkFrom(Object root, long minBytes) throws ReflectiveOperationException {
    long byteCount = 0;
    for (addObject(root); !pending.isEmpty() && byteCount < minBytes; ) {
      byteCount += visitObject(pending.remove());
    }
    return byteCount >= minBytes || visited.size() >= MAX_OBJECT_COUNT;
  }

  /** Adds what {@code object} references, and returns its own size. */
  private long visitObject(Object object) throws ReflectiveOperationException {
    Class<?> type = object.getClass();
    if (object instanceof Object[] elements) {
      Arrays.stream(elements).forEach(this::addObject);
    }
    if (type.isArray()) {
      return HEADER_BYTES + Array.getLength(object) * getValueBytes(type.getComponentType());
    }
    ClassLayout layout = layouts.get(type);
    if (layout == null) {
      layout = createLayout(type);
      layouts.put(type, layout);
    }
    for (FieldReader reference : layout.references()) {
      addObject(reference.readField(object));
    }
    return layout.byteCount();
  }

  private void addObject(@Nullable Object object) {
    if (object != null
        && visited.size() < MAX_OBJECT_COUNT
        && !isInfrastructure(object)
        && visited.add(object)) {
      pending.add(object);
    }
  }

  /** Returns whether {@code object} leads to the rest of the node or of the JVM. */
  private static boolean isInfrastructure(Object object) {
    String name = object.getClass().getName();
    if (name.startsWith("io.kinetra.core.actor.")) {
      return object instanceof ActorExecutor;
    }
    if (name.startsWith("io.kinetra.core.")) {
      return !(object instanceof ActivationRecord || object instanceof Cancellable);
    }
    return name.equals("io.kinetra.node.KinetraNode")
        || object instanceof ActivationObserver
        || object instanceof ActorKind
        || object instanceof Service
        || object instanceof Class
        || object instanceof ClassLoader
        || object instanceof Module
        || object instanceof Thread
        || object instanceof java.lang.ref.Reference;
  }

  private ClassLayout createLayout(Class<?> type) throws ReflectiveOperationException {
    long byteCount = HEADER_BYTES;
    List<FieldReader> references = new ArrayList<>();
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          byteCount += getValueBytes(field.getType());
          if (!field.getType().isPrimitive()) {
            references.add(createReader(field));
          }
        }
      }
    }
    return new ClassLayout(byteCount, references);
  }

  private FieldReader createReader(Field field) throws ReflectiveOperationException {
    if (field.trySetAccessible()) {
      return field::get;
    }
    if (field.getDeclaringClass().isHidden() || field.getDeclaringClass().isRecord()) {
      return owner -> null; // The JDK's own lambdas and records have no field offsets.
    }
    Object offset = offsetMethod.invoke(unsafe, field);
    return owner -> readMethod.invoke(unsafe, owner, offset);
  }

  private static long getValueBytes(Class<?> type) {
    return switch (type.getName()) {
      case "long", "double" -> Long.BYTES;
      case "short", "char" -> Short.BYTES;
      case "byte", "boolean" -> Byte.BYTES;
      default -> REFERENCE_BYTES;
    };
  }
}
