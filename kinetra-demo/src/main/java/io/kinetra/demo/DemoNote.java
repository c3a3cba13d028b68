package io.kinetra.demo;

import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The lines that the demo's nodes send to its display: the type, then fields without spaces. */
enum DemoNote {
  /** The players saw a frame: name, host, fencing token, tick, and the activation's start tick. */
  FRAME,
  /** A request to a match was refused or timed out: name. */
  UNANSWERED,
  /** Node 0's opinion of a node changed: node, status. */
  MEMBER,
  /** Node 0 installed a view: number, node, and the node's new generation or 0. */
  VIEW,
  /** A match was suspended: name. */
  SUSPENDED,
  /** A match was told that it lost its name: name. */
  LOST;

  String format(Object... fields) {
    return name() + " " + Stream.of(fields).map(String::valueOf).collect(Collectors.joining(" "));
  }
}
