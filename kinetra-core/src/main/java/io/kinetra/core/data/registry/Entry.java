package io.kinetra.core.data.registry;

import io.kinetra.core.model.View;

/**
 * A primary's or backup's copy of one registration: its host's slot and generation, and its token.
 */
record Entry(int slot, int generation, long token) {
  boolean hasHostIn(View view) {
    return view.getGeneration(slot) == generation;
  }
}
