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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds from below the memory that an activation holds through its actor, locals and callbacks. It
 * only reads fields, so it runs no application code and may run beside the actor. The JDK's
 * collections are closed to reflection, which is why it needs {@code sun.misc.Unsafe}.
 */
final class ReachableSize {
  private static final int HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;

  /** Past this the walk goes deep first, and past {@link #MAX_PENDING_COUNT} it omits objects. */
  private static final int BREADTH_FIRST_COUNT = 1_024;

  private static final long MAX_PENDING_COUNT = Runtime.getRuntime().maxMemory() >> 12;

  /** An object that seems visited may be a false positive, so the walk goes this far past it. */
  private static final int MAX_REVISIT_COUNT = 3;

  /**
   * An object to read, or an array's elements from {@code index} on.
   *
   * @param revisitCount the consecutive objects up to this one that seemed visited
   */
  private record Step(Object object, int index, int revisitCount) {}

  private interface FieldReader {
    @Nullable Object readField(Object owner) throws ReflectiveOperationException;
  }

  private record ClassLayout(long byteCount, List<FieldReader> references) {}

  private final Object unsafe;
  private final Method offsetMethod;
  private final Method readMethod;
  private final Map<Class<?>, ClassLayout> layouts = new HashMap<>();
  private final VisitedFilter visited = new VisitedFilter();

  private final ArrayDeque<Step> pending = new ArrayDeque<>();

  private long reachedBytes;

  private ReachableSize() throws ReflectiveOperationException {
    Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
    Field instance = unsafeClass.getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    unsafe = instance.get(null);
    offsetMethod = unsafeClass.getMethod("objectFieldOffset", Field.class);
    readMethod = unsafeClass.getMethod("getObject", Object.class, long.class);
  }

  /** Returns true only if {@code activation} is known to hold at least {@code minBytes}. */
  static boolean isHolding(Activation<?, ?> activation, long minBytes) {
    try {
      return new ReachableSize().walkFrom(activation, minBytes);
    } catch (ReflectiveOperationException
        | RuntimeException
        | LinkageError
        | OutOfMemoryError unproven) {
      return false;
    }
  }

  private boolean walkFrom(Object root, long minBytes) throws ReflectiveOperationException {
    for (addObject(root, 0); !pending.isEmpty() && reachedBytes < minBytes; ) {
      Step step = pending.size() > BREADTH_FIRST_COUNT ? pending.removeLast() : pending.remove();
      if (step.object() instanceof Object[] elements) {
        if (step.index() < elements.length) {
          pending.add(new Step(elements, step.index() + 1, 0));
          addObject(elements[step.index()], 0);
        }
      } else {
        for (FieldReader reference : getLayout(step.object().getClass()).references()) {
          addObject(reference.readField(step.object()), step.revisitCount());
        }
      }
    }
    return reachedBytes >= minBytes;
  }

  /** Counts {@code object} at most once, and schedules its references. */
  private void addObject(@Nullable Object object, int revisitCount)
      throws ReflectiveOperationException {
    if (object == null || pending.size() > MAX_PENDING_COUNT || isInfrastructure(object)) {
      return;
    }
    Class<?> type = object.getClass();
    if (visited.tryAdd(object)) {
      reachedBytes +=
          type.isArray()
              ? HEADER_BYTES + Array.getLength(object) * getValueBytes(type.getComponentType())
              : getLayout(type).byteCount();
      pending.add(new Step(object, 0, 0));
    } else if (revisitCount < MAX_REVISIT_COUNT && !type.isArray()) {
      pending.add(new Step(object, 0, revisitCount + 1));
    }
  }

  private ClassLayout getLayout(Class<?> type) throws ReflectiveOperationException {
    ClassLayout layout = layouts.get(type);
    if (layout == null) {
      layout = createLayout(type);
      layouts.put(type, layout);
    }
    return layout;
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
