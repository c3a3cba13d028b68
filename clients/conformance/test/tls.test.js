// Each client's WebSocket verifies certificates, and works with the TLS of a real gateway.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, test } from "node:test";
import { createServer } from "node:tls";
import { ADAPTERS, CONFIGURED_ADAPTERS, PINNED_SUBJECT } from "../lib/adapters.js";
import { Cluster } from "../lib/cluster.js";
import { Driver } from "../lib/driver.js";
import { ScriptedGateway } from "../lib/scripted-gateway.js";
import { waitUntil } from "../lib/wait.js";

const directory = mkdtempSync(join(tmpdir(), "kinetra-tls-"));
after(() => rmSync(directory, { recursive: true }));

/**
 * @param {string} file
 * @param {string} words
 */
const runTool = (file, words) =>
  execFileSync(file, words.split(" "), { cwd: directory, stdio: "pipe" });

/**
 * @param {string} name
 * @param {string} options
 */
function createCertificate(name, options) {
  const key = `-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout ${name}.key`;
  runTool("openssl", `req -x509 -days 2 ${key} -out ${name}.pem -subj /CN=${name} ${options}`);
  const readPem = (/** @type {string} */ type) => readFileSync(join(directory, `${name}.${type}`));
  return { key: readPem("key"), cert: readPem("pem") };
}

const LOCAL_NAMES = "-addext subjectAltName=DNS:localhost,IP:127.0.0.1";
const SIGNED = "-CA authority.pem -CAkey authority.key -addext basicConstraints=CA:FALSE";
createCertificate("authority", "-addext keyUsage=keyCertSign");
const valid = createCertificate("valid", `${SIGNED} ${LOCAL_NAMES}`);
const foreign = createCertificate("foreign", `${SIGNED} -addext subjectAltName=DNS:other.example`);
const untrusted = createCertificate("untrusted", LOCAL_NAMES);
runTool(
  process.env.JAVA_HOME ? `${process.env.JAVA_HOME}/bin/keytool` : "keytool",
  "-importcert -noprompt -file authority.pem -keystore authority.p12 -storepass public",
);
// The adapters inherit these.
process.env.SSL_CERT_FILE = process.env.NODE_EXTRA_CA_CERTS = join(directory, "authority.pem");
process.env.JDK_JAVA_OPTIONS = `-Djavax.net.ssl.trustStore=${directory}/authority.p12 -Djavax.net.ssl.trustStorePassword=public`;

/**
 * Returns the URL of a proxy for `gateway`.
 *
 * @param {import("node:test").TestContext} context
 * @param {ScriptedGateway} gateway
 * @param {typeof valid} certificate
 * @param {string} host
 */
async function startProxy(context, gateway, certificate, host) {
  const server = createServer(certificate, (socket) =>
    pipeline(socket, connect(Number(new URL(gateway.url).port), "127.0.0.1"), socket, () => {}),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return `https://${host}:${Object(server.address()).port}`;
}

for (const adapter of ADAPTERS) {
  test(`${adapter.name} sends its token only to a certificate for the URL's host`, async (context) => {
    const impostor = await ScriptedGateway.start(context);
    const first = await ScriptedGateway.start(context);
    const second = await ScriptedGateway.start(context);
    const urls = [
      await startProxy(context, impostor, untrusted, "localhost"),
      await startProxy(context, impostor, foreign, "localhost"),
      await startProxy(context, impostor, foreign, "127.0.0.1"),
      await startProxy(context, first, valid, "localhost"),
      await startProxy(context, second, valid, "127.0.0.1"),
    ];
    const options = { urls, getToken: () => "secret", requestTimeoutMillis: 60_000 };
    const client = new Driver(adapter, options);
    context.after(() => client.close());

    // Each body spans several TLS records.
    const body = "x".repeat(60_000);
    for (const gateway of [first, second]) {
      await gateway.accept({ max_body_size: body.length });
      const call = client.call("match/a", "echo", body);
      const { id } = await gateway.expectFrame({ type: "REQUEST", body });
      const part = { type: "PART", channel: 0, bytes: body.slice(45_000) };
      gateway.send(part, part, part, part, { type: "RESULT", id });
      assert.equal(String((await call).body), body);
      gateway.stop();
    }
    assert.equal(impostor.socket, undefined);
  });
}

for (const adapter of CONFIGURED_ADAPTERS) {
  test(`${adapter.name} applies its validation of certificates and its headers`, async (context) => {
    const impostor = await ScriptedGateway.start(context);
    const gateway = await ScriptedGateway.start(context);
    const connection = once(gateway.server, "connection");
    const urls = [
      await startProxy(context, impostor, valid, "localhost"),
      await startProxy(context, gateway, untrusted, "localhost"),
    ];
    const client = new Driver(adapter, { urls, getToken: () => "secret" });
    context.after(() => client.close());

    await gateway.accept();
    assert.equal((await connection)[1].headers["pinned-subject"], PINNED_SUBJECT);
    assert.equal(impostor.socket, undefined);
  });
}

test("clients send and watch long bodies over a real gateway's TLS", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop("target/tls-cluster"));
  await cluster.start(1, [
    `gateway.tls_certificate_file=${join(directory, "valid.pem")}`,
    `gateway.tls_key_file=${join(directory, "valid.key")}`,
  ]);
  const urls = [cluster.getGatewayUrl(0).replace("http:", "https:")];
  for (const adapter of ADAPTERS) {
    await context.test(adapter.name, async (context) => {
      const client = new Driver(adapter, { urls, getToken: () => cluster.issueToken("ann") });
      context.after(() => client.close());
      const actor = `echo/${adapter.name}`;
      await client.waitUntilConnected();
      assert.equal((await client.create(actor)).status, "ok");
      client.watch(actor);
      for (const body of [randomBytes(60_000), randomBytes(1), randomBytes(60_000)]) {
        const outcome = await client.sendInput(actor, "echo", body, { expectsReply: true });
        assert.ok(outcome.body.equals(body), `status=${outcome.status}`);
        await waitUntil(() => client.listUpdates(actor).at(-1)?.body.equals(body));
      }
      assert.equal(client.countEvents("connected"), 1);
    });
  }
});
