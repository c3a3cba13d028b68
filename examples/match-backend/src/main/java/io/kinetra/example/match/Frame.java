package io.kinetra.example.match;

/**
 * What players see. After a failure a match continues from its last checkpoint, so the ticks after
 * {@code savedTick} may be played again with another outcome. Those up to it are final.
 *
 * @param savedDigest the arena's digest at {@code savedTick}
 * @param isPaused whether the game waits for the store
 */
public record Frame(Arena arena, int savedTick, int savedDigest, boolean isPaused) {}
