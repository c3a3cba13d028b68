// The clients under test. `build` has put each adapter into `target`.
import { fileURLToPath } from "node:url";

/** @param {string} path */
export const resolvePath = (path) => fileURLToPath(new URL(`../${path}`, import.meta.url));

const CSHARP_ADAPTER = resolvePath("target/csharp/Adapter.dll");
const JAVA = [
  process.env.JAVA_HOME ? `${process.env.JAVA_HOME}/bin/java` : "java",
  ...["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"],
  ...["-cp", `${resolvePath("target/java/classes")}:${resolvePath("target/java/lib")}/*`],
];

/** @type {Record<string, string[]>} The command of each client's bot for the example game. */
export const EXAMPLES = {
  javascript: [
    process.execPath,
    resolvePath("target/javascript/node_modules/@kinetra/client/example/coin-race-bot.js"),
  ],
  csharp: [resolvePath("../../scripts/dotnet"), resolvePath("target/csharp/Example.dll")],
  java: [...JAVA, "io.kinetra.example.client.CoinRaceBot"],
  cpp: [resolvePath("target/cpp/coin_race_bot")],
};

/** @type {Record<string, string[]>} The command of each adapter. */
const COMMANDS = {
  javascript: [process.execPath, resolvePath("lib/javascript-adapter.js")],
  csharp: [resolvePath("../../scripts/dotnet"), CSHARP_ADAPTER],
  "csharp-on-mono": ["mono", CSHARP_ADAPTER],
  java: [...JAVA, "io.kinetra.conformance.adapter.JavaAdapter"],
  cpp: [resolvePath("target/cpp/conformance_adapter")],
};

/** @typedef {{ name: string, command: string[] }} Adapter */

/** @type {Adapter[]} */
export const ADAPTERS = (process.env.CLIENTS ?? "javascript,csharp,java,cpp")
  .split(",")
  .map((name) => {
    const command = COMMANDS[name];
    if (command === undefined) {
      throw new RangeError(`CLIENTS has name=${name}; accepted: ${Object.keys(COMMANDS)}`);
    }
    return { name, command };
  });

/** The C# adapters with a `configure` action, which sets a header and pins this certificate. */
export const PINNED_SUBJECT = "CN=untrusted";

/** @type {Adapter[]} */
export const CONFIGURED_ADAPTERS = ADAPTERS.filter(({ name }) => name.startsWith("csharp")).map(
  ({ name, command }) => ({
    name: `${name} with options`,
    command: ["env", `PINNED_SUBJECT=${PINNED_SUBJECT}`, ...command],
  }),
);
