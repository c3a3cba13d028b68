package io.kinetra.core.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Replaces the encoding that {@link Layouts} gives a component of a message by its type. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Encoded {
  Form value();

  /** On a list, every form but {@link #REST} applies to the elements. */
  enum Form {
    /** An int in four bytes, or a long in eight: for hashes and random ids. */
    FIXED,
    /** An int in one unsigned byte. */
    BYTE,
    /** A long as a zigzag varint. */
    SIGNED,
    /** A slot or a slot count, which the receiver checks against the limit. */
    SLOT,
    /** A slot or -1, as a varint of one more. */
    OPTIONAL_SLOT,
    /** A view number or a generation, which the receiver checks against the limit. */
    VIEW_NUMBER,
    /** Nanoseconds, rounded down to the unit of {@link Timestamps}. */
    TIME,
    /** Like {@link #TIME}, for a wait that must not be shortened. */
    TIME_ROUNDED_UP,
    /** A reference that may be null, after a presence byte. */
    OPTIONAL,
    /** Bytes or a list that end with the message, and so have no count. */
    REST,
    /**
     * A boolean or an enum that ends the message, and is omitted if its byte is 0. Version 4 has
     * such components; new ones are {@link Since} a version.
     */
    TRAILING,
    /** A boolean that ends the message; see {@link Padding}. */
    PADDING
  }
}
