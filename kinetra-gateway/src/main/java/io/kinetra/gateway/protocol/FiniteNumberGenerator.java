package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.core.JsonGenerationException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import java.io.IOException;

/** Refuses NaN and the infinities, which JSON lacks and Jackson would write as strings. */
final class FiniteNumberGenerator extends JsonGeneratorDelegate {
  FiniteNumberGenerator(JsonGenerator generator) {
    super(generator, /* delegateCopyMethods= */ false);
  }

  @Override
  public void writeNumber(double value) throws IOException {
    checkFinite(value);
    super.writeNumber(value);
  }

  @Override
  public void writeNumber(float value) throws IOException {
    checkFinite(value);
    super.writeNumber(value);
  }

  @Override
  public void writeArray(double[] array, int offset, int length) throws IOException {
    for (int index = offset; index < offset + length; index++) {
      checkFinite(array[index]);
    }
    super.writeArray(array, offset, length);
  }

  private void checkFinite(double value) throws JsonGenerationException {
    if (!Double.isFinite(value)) {
      throw new JsonGenerationException("value=" + value + " is not a JSON number", this);
    }
  }
}
