// A host name whose first address never answers.
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { ADAPTERS, CONFIGURED_ADAPTERS } from "../lib/adapters.js";
import { Driver } from "../lib/driver.js";
import { ScriptedGateway } from "../lib/scripted-gateway.js";
import { waitUntil } from "../lib/wait.js";

/** The resolver sorts addresses by their common prefix with the source, which is 127.0.0.1. */
const SILENT_ADDRESS = "127.0.0.1";
const GATEWAY_ADDRESS = "127.0.0.9";

const directory = mkdtempSync(join(tmpdir(), "kinetra-hosts-"));
after(() => rmSync(directory, { recursive: true }));
const hostsFile = join(directory, "hosts");
writeFileSync(hostsFile, `${SILENT_ADDRESS} pair.test\n${GATEWAY_ADDRESS} pair.test\n`);
process.env.RESOLV_MULTI = "on";

/** Runs the command that follows it with `hostsFile` as /etc/hosts. */
const UNSHARE_ARGUMENTS = [
  ...["--map-root-user", "--mount", "sh", "-c"],
  ...['mount --bind "$0" /etc/hosts && exec "$@"', hostsFile],
];
const hasNamespaces = spawnSync("unshare", [...UNSHARE_ARGUMENTS, "true"]).status === 0;

/**
 * Starts a listener that never accepts, and fills its backlog, so that the kernel drops each SYN.
 *
 * @param {import("node:test").TestContext} context
 * @param {number} port
 */
async function startSilentListener(context, port) {
  const script = `net.createServer().listen({ host: "${SILENT_ADDRESS}", port: ${port}, backlog: 1 }, () => {
    fs.writeSync(1, "listening");
    fs.readSync(0, Buffer.alloc(1));
    process.exit();
  });`;
  const child = spawn(process.execPath, ["-e", script], { stdio: ["pipe", "pipe", "inherit"] });
  context.after(() => child.kill());
  await once(child.stdout, "data");
  for (let count = 0; count < 2; count++) {
    const socket = connect(port, SILENT_ADDRESS).on("error", () => {});
    context.after(() => socket.destroy());
    await once(socket, "connect");
  }
}

for (const { name, command } of [...ADAPTERS, ...CONFIGURED_ADAPTERS]) {
  const title = `${name} connects through a host name's second address`;
  const options = { skip: !hasNamespaces && "this user may not create namespaces" };
  test(title, options, async (context) => {
    const gateway = await ScriptedGateway.start(context, GATEWAY_ADDRESS);
    const port = Number(new URL(gateway.url).port);
    await startSilentListener(context, port);
    const client = new Driver(
      { name, command: ["unshare", ...UNSHARE_ARGUMENTS, ...command] },
      { urls: [`http://pair.test:${port}`], getToken: () => "token" },
    );
    context.after(() => client.close());

    await waitUntil(() => gateway.socket);
  });
}
