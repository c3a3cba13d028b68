package io.kinetra.core.actor;

import io.kinetra.core.codec.WireReader;

/**
 * An actor whose moved state carries its own schema, so the runtime neither lists nor checks it.
 */
public interface SelfDescribingActor {
  /** The end of such a state, unless it is empty. No string ends so, because 0xFF is not UTF-8. */
  long STATE_MAGIC = 0xFF_C0_9D_41_52_54_4E_4BL;

  static boolean hasMagic(byte[] state) {
    return state.length >= Long.BYTES
        && new WireReader().wrap(state, state.length - Long.BYTES, Long.BYTES).readLong()
            == STATE_MAGIC;
  }
}
