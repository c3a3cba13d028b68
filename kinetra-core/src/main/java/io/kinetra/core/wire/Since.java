package io.kinetra.core.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a message, or a component of one, that earlier wire versions lack. They omit such a
 * component, and it is read as zero, false, the first constant, empty or null.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT})
public @interface Since {
  int value();
}
