import assert from "node:assert/strict";
import { test } from "node:test";
import { parseStoppedRestart } from "../lib/durability/phases.js";

const OUTPUT = `Draining 127.0.0.1:30000
Draining 127.0.0.1:30003
kinetra: 127.0.0.1:30000 is unhealthy: 1 exceptions, the last in alarm/failing-0: java.lang.IllegalStateException: reminder=failing always throws
The restart has stopped after 2 nodes. To roll back, install the previous release there and run, with the same options, \`kinetra cluster restart 127.0.0.1:30000 127.0.0.1:30003\`
`;

test("a stop at a failing alarm lists the restarted nodes", () => {
  const addresses = parseStoppedRestart({ exitStatus: 3, output: OUTPUT });
  assert.deepEqual(addresses, ["127.0.0.1:30000", "127.0.0.1:30003"]);
});

for (const [name, result] of Object.entries({
  "another exit status": { exitStatus: 1, output: OUTPUT },
  "another actor": { exitStatus: 3, output: OUTPUT.replace("failing-0", "1") },
  "another exception": { exitStatus: 3, output: OUTPUT.replace("IllegalState", "NullPointer") },
  "several exceptions": { exitStatus: 3, output: OUTPUT.replace("1 exceptions", "2 exceptions") },
  "failed starts": { exitStatus: 3, output: OUTPUT.replace("exceptions", "failed starts") },
})) {
  test(`a stop with ${name} fails the run`, () => {
    assert.throws(() => parseStoppedRestart(result), /cluster restart failed/);
  });
}
