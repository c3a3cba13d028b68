package io.kinetra.core.codec;

import org.jspecify.annotations.Nullable;

/** What {@link RecordMatcher} knows of one record in an encoded value. */
final class EncodedRecord {
  /**
   * The encoded first text, UUID or actor reference of a record, or else its first enum constant.
   */
  record Identifier(String content, boolean isConstant) {}

  final @Nullable EncodedRecord parent;
  final int nodeIndex;
  final String path;

  /** Whether it is in a list, a set or a map's key, where its location changes with its content. */
  final boolean isElement;

  String location = "";
  @Nullable Identifier ownIdentifier;
  long knownHash;

  /** The components that a later release appended, if any is set. */
  byte @Nullable [] tail;

  EncodedRecord(@Nullable EncodedRecord parent, int nodeIndex, String path, boolean isElement) {
    this.parent = parent;
    this.nodeIndex = nodeIndex;
    this.path = path;
    this.isElement = isElement;
  }

  /** Returns its own identifier or an enclosing record's. The outermost record needs none. */
  @Nullable Identifier findIdentifier() {
    if (parent == null) {
      return null;
    }
    return ownIdentifier == null ? parent.findIdentifier() : ownIdentifier;
  }

  boolean isInContainer() {
    return path.contains("[]");
  }
}
