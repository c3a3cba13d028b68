// Compiles the test application, once for each version of its state type.
import { execFileSync } from "node:child_process";
import { mkdirSync, readdirSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";

const BUILDS_DIRECTORY = join(import.meta.dirname, "../../target/launcher");
const SOURCE_DIRECTORY = join(import.meta.dirname, "app");

/** The launcher touches the directory of the build that it uses. */
function findLibraryDirectory() {
  return readdirSync(BUILDS_DIRECTORY)
    .filter((name) => /^\d+-\d+$/.test(name))
    .map((name) => join(BUILDS_DIRECTORY, name))
    .sort((left, right) => statSync(right).mtimeMs - statSync(left).mtimeMs)[0];
}

/** Writes v1.jar and v2.jar to `outputDirectory`. */
export function buildApps(outputDirectory) {
  const classPath = `${findLibraryDirectory()}/*`;
  for (const version of ["v1", "v2"]) {
    const classDirectory = join(outputDirectory, version);
    const serviceDirectory = join(classDirectory, "META-INF/services");
    mkdirSync(serviceDirectory, { recursive: true });
    writeFileSync(join(serviceDirectory, "io.kinetra.api.Application"), "soak.Game\n");
    const sources = ["Game.java", "Match.java", "Board.java", `${version}/State.java`];
    execFileSync("javac", ["-proc:none", "-cp", classPath, "-d", classDirectory, ...sources], {
      cwd: SOURCE_DIRECTORY,
      stdio: "inherit",
    });
    execFileSync("jar", ["cf", `${classDirectory}.jar`, "-C", classDirectory, "."]);
  }
}
