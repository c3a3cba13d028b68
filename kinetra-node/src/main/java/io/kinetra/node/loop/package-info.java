/**
 * The threads that drive the two sans-I/O loops.
 *
 * <p>*
 *
 * <p>Workers start when turns wait for one, and end when they are idle. During a long turn, the
 * supervising thread reports the loop's progress.
 *
 * <p>*
 *
 * <p>In the heap's measurement, a young space of fixed size counts by the share that survived its
 * last collection, and in full while the number of actors grows. An actor that has allocated a
 * twelfth of the heap since the last check, or a 32nd of a low heap, waits for the next one. A node
 * drains only if the heap is still full once the turns that ran during the measurement have ended.
 *
 * <p>*
 *
 * <p>One handler can fill the heap before it returns. If a parallel actor does, the other members
 * quarantine its name until the handler ends, in case its node does not survive. A small reserve
 * lets the node end an actor whose allocation has failed.
 *
 * <p>Each batch of restores waits, for up to 0.5 s, while unhandled restores and waiting writes
 * hold 1/128 of the heap. If live objects pass 85% in one step, as a large young space allows, the
 * shares for the drain and the exit rise in proportion, up to the whole heap.
 */
package io.kinetra.node.loop;
