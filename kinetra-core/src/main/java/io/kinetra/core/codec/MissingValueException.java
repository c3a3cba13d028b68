package io.kinetra.core.codec;

/** A derived codec was given no bytes at all. */
public final class MissingValueException extends MalformedMessageException {
  private static final long serialVersionUID = 1;

  private final transient Schema schema;

  public MissingValueException(Schema schema) {
    super("the value has length=0");
    this.schema = schema;
  }

  /** Returns the schema of the expected value. */
  public Schema getSchema() {
    return schema;
  }
}
