package io.kinetra.api;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;

/**
 * The class that each {@link Request} declares as its reply, or {@code Object} if it is generic.
 */
final class ReplyTypes extends ClassValue<Class<?>> {
  static final ReplyTypes INSTANCE = new ReplyTypes();

  private ReplyTypes() {}

  @Override
  protected Class<?> computeValue(Class<?> requestType) {
    for (Type supertype : requestType.getGenericInterfaces()) {
      if (supertype instanceof ParameterizedType generic && generic.getRawType() == Request.class) {
        return getRawType(generic.getActualTypeArguments()[1]);
      }
      if (Request.class.isAssignableFrom(getRawType(supertype))) {
        return get(getRawType(supertype));
      }
    }
    return Object.class;
  }

  private static Class<?> getRawType(Type type) {
    Type rawType = type instanceof ParameterizedType generic ? generic.getRawType() : type;
    return rawType instanceof Class<?> rawClass ? rawClass : Object.class;
  }
}
