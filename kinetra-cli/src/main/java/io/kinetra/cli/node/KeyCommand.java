package io.kinetra.cli.node;

import io.kinetra.config.BadInputException;
import io.kinetra.config.PrivateFiles;
import io.kinetra.node.security.ClusterKey;
import io.kinetra.node.security.KeyRing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Creates key files and takes them through the three steps of a rotation. */
@Command(
    name = "key",
    description = {
      "Create and rotate cluster keys.",
      "Rotate with add, promote and retire. After each step, copy the file to every node and wait"
          + " until `cluster status` shows the new keys on all of them."
    })
public final class KeyCommand {
  @Spec CommandSpec spec;

  /** Reads a key file; a missing or invalid one is bad input. */
  public static KeyRing readKeyFile(Path file) {
    try {
      return KeyRing.read(file);
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    }
  }

  @Command(name = "generate", description = "Write a new key file that only its owner can read.")
  void generateFile(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    if (Files.exists(file)) {
      throw new BadInputException(file + " exists; to rotate its key, use `kinetra key add`");
    }
    PrivateFiles.createDirectories(file.toAbsolutePath().resolveSibling(""));
    writeKeys(file, List.of(ClusterKey.generate()), "");
  }

  @Command(
      name = "add",
      description = "Step 1: accept a new key, and keep sending with the old one.")
  void addKey(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    List<ClusterKey> keys =
        readKeys(file, 1, "finish the current rotation with promote and retire");
    keys.add(ClusterKey.generate());
    writeKeys(file, keys, formatNewKeyComment(keys.get(1)) + "\n");
  }

  @Command(name = "promote", description = "Step 2: send with the new key, and accept both.")
  void promoteKey(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    List<ClusterKey> keys = readKeys(file, 2, "use `kinetra key add` first");
    checkNotNew(file, keys.get(0), "is already promoted; continue with `kinetra key retire`");
    String comment = formatNewKeyComment(keys.get(1));
    if (!PrivateFiles.readText(file).contains(comment)) {
      throw new BadInputException(
          file
              + " does not say which key is new; if it is the second, append the line '"
              + comment
              + "'");
    }
    Collections.reverse(keys);
    writeKeys(file, keys, formatNewKeyComment(keys.get(0)) + "\n");
  }

  @Command(name = "retire", description = "Step 3: accept only the key that is used for sending.")
  void retireKey(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    List<ClusterKey> keys = readKeys(file, 2, "there is no second key to retire");
    checkNotNew(file, keys.get(1), "would be deleted; use `kinetra key promote` first");
    writeKeys(file, keys.subList(0, 1), "");
  }

  @Command(name = "show", description = "Print the fingerprints of the keys.")
  void showKeys(@Parameters(paramLabel = "FILE") Path file) {
    KeyRing keyRing = readKeyFile(file);
    spec.commandLine()
        .getOut()
        .println(file + ": sends with " + keyRing.getPrimary() + ", accepts " + keyRing.keys());
  }

  private static List<ClusterKey> readKeys(Path file, int expectedCount, String advice) {
    List<ClusterKey> keys = readKeyFile(file).keys();
    if (keys.size() != expectedCount) {
      throw new BadInputException(
          file + ": key count=" + keys.size() + " must be " + expectedCount + "; " + advice);
    }
    return new ArrayList<>(keys);
  }

  private static String formatNewKeyComment(ClusterKey key) {
    return "# The new key has the fingerprint " + key;
  }

  private static void checkNotNew(Path file, ClusterKey key, String problem) throws IOException {
    if (PrivateFiles.readText(file).contains(formatNewKeyComment(key))) {
      throw new BadInputException(file + ": the new key " + key + " " + problem);
    }
  }

  private void writeKeys(Path file, List<ClusterKey> keys, String commentLines) throws IOException {
    new KeyRing(keys).write(file, commentLines);
    showKeys(file);
  }
}
