package io.kinetra.harness.child;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/**
 * Everything that one node process needs, which it reads from its standard input because the
 * addresses and the scenario can exceed the limit on an argument.
 *
 * @param processIndex a number above that of every earlier process of this node
 * @param originNanos the machine's {@code System.nanoTime} at run time 0
 * @param extensionClassName a {@link NodeExtension}, or an empty string
 */
public record NodePlan(
    String scenarioText,
    List<NodeAddress> addresses,
    int node,
    int processIndex,
    long originNanos,
    RunFiles files,
    DatagramDetail datagramDetail,
    List<Path> applicationJars,
    String extensionClassName) {

  /** Returns the plan as one line of text. */
  public String encode() {
    WireWriter writer = new WireWriter().writeString(scenarioText).writeVarLong(addresses.size());
    addresses.forEach(address -> address.write(writer));
    writer.writeVarLong(applicationJars.size());
    applicationJars.forEach(jar -> writer.writeString(jar.toString()));
    writer
        .writeVarLong(node)
        .writeVarLong(processIndex)
        .writeLong(originNanos)
        .writeString(files.outputDirectory().toString())
        .writeString(files.dataRoot().toString())
        .writeString(files.keyFile().toString())
        .writeString(datagramDetail.name())
        .writeString(extensionClassName);
    return Base64.getEncoder().encodeToString(writer.toByteArray());
  }

  static NodePlan decode(String line) {
    WireReader reader = new WireReader().wrap(Base64.getDecoder().decode(line));
    String scenarioText = reader.readString();
    List<NodeAddress> addresses =
        Stream.generate(() -> NodeAddress.read(reader)).limit(reader.readVarInt()).toList();
    List<Path> jars =
        Stream.generate(reader::readString).limit(reader.readVarInt()).map(Path::of).toList();
    return new NodePlan(
        scenarioText,
        addresses,
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readLong(),
        new RunFiles(
            Path.of(reader.readString()),
            Path.of(reader.readString()),
            Path.of(reader.readString())),
        DatagramDetail.valueOf(reader.readString()),
        jars,
        reader.readString());
  }
}
