package io.kinetra.example.match;

/**
 * What players see. A frame leaves only once another machine holds its arena, so no single failure
 * takes it back.
 *
 * @param startTick the tick from which the present activation has continued the match
 */
public record Frame(Arena arena, int startTick) {}
