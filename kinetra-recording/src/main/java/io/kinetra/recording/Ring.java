package io.kinetra.recording;

import io.kinetra.core.transport.Channel;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;

/** The series of segment files in a node's directory. */
enum Ring {
  CONTROL("-control" + SegmentWriter.EXTENSION),
  DATA("-data" + SegmentWriter.EXTENSION),
  ACTORS("-actors" + ActorSegment.EXTENSION);

  final String suffix;

  Ring(String suffix) {
    this.suffix = suffix;
  }

  static Ring of(Channel channel) {
    return channel == Channel.CONTROL ? CONTROL : DATA;
  }

  BlockSink createWriter(Path file, OutputStream stream, SegmentHeader header) throws IOException {
    return this == ACTORS
        ? new ActorSegmentWriter(file, stream, header)
        : new SegmentWriter(stream, BuildId.CURRENT, header);
  }

  /** Returns a segment and the files that belong to it. */
  List<Path> listFiles(Path segment) {
    return this == ACTORS ? List.of(segment, ActorSegment.getIndexPath(segment)) : List.of(segment);
  }

  SegmentHeader readHeader(Path segment) throws IOException {
    if (this == ACTORS) {
      return ActorSegment.open(segment).header();
    }
    try (SegmentReader reader = SegmentReader.open(segment)) {
      return reader.getHeader();
    }
  }
}
