// The example game over TLS, with tokens and PostgreSQL.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Postgres } from "../../independent-check/lib/postgres.js";
import {
  directory,
  findGuideCommand,
  openPage,
  runShell,
  waitForError,
  waitForFrame,
  waitForText,
} from "./support.js";

const BASE_PORT = 7420;
const ORIGIN = `https://127.0.0.1:${BASE_PORT + 2}`;

const postgres = new Postgres(BASE_PORT + 9);
await postgres.start();
await runShell(`./kinetra key generate ${directory}/token.key &&
  openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout ${directory}/tls.key -out ${directory}/tls.crt &&
  KINETRA_STORE_URL='${postgres.url}' ${findGuideCommand("./kinetra cluster up")} --base-port ${BASE_PORT} \
    --set gateway.token_key_file=${directory}/token.key \
    --set gateway.tls_key_file=${directory}/tls.key --set gateway.tls_certificate_file=${directory}/tls.crt`);

/** @param {string} options */
const issueToken = (options) =>
  runShell(`./kinetra token ${options} --key-file ${directory}/token.key`);

test("issues the token of a name beyond ASCII in the locale C, and refuses undecodable bytes", async () => {
  const command = `LC_ALL=C ./kinetra token --kind match --key-file ${directory}/token.key`;
  const [, claims = ""] = (await runShell(`${command} 日本`)).split(".");
  assert.equal(JSON.parse(Buffer.from(claims, "base64url").toString()).sub, "日本");
  await assert.rejects(runShell(`${command} "$(printf '\\351')"`), /cannot decode/);
});

test("explains a missing, wrong, expired or insufficient token", async () => {
  const errorsByQuery = {
    [`token=${await issueToken("ada --kind match --lifetime 1s")}`]: /expired/,
    [`token=${await issueToken("ada --actor match/other")}`]: /does not name this actor/,
    "token=wrong": /invalid token/,
    "player=ada": /a token is required/,
  };
  for (const [query, error] of Object.entries(errorsByQuery)) {
    const page = await openPage(`${ORIGIN}/?match=tokens&${query}`);
    await waitForText(page, "#notice", /You are not (signed in|invited)/);
    await waitForError(page, error);
    await page.close();
  }
});

test("plays on while the database is down, and through a restart", async () => {
  const token = await issueToken("ada --kind match");
  const page = await openPage(`${ORIGIN}/?token=${token}`);
  await waitForFrame(page, "frame.arena.tick > 60");

  postgres.crash();
  const newPage = await openPage(`${ORIGIN}/?match=new&token=${token}`);
  const { tick } = (await waitForFrame(page)).frame.arena;
  const { frame, fencingToken } = await waitForFrame(page, `frame.arena.tick > ${tick + 180}`);
  await waitForText(newPage, "#notice", "cannot be reached");
  await waitForError(newPage, /^\w+: /);

  await postgres.start();
  await waitForText(newPage, "#status", "playing");
  await waitForText(page, "#status", "playing");
  await runShell("./kinetra cluster restart");
  await waitForFrame(
    page,
    `fencingToken > ${fencingToken}n && frame.startTick >= ${frame.arena.tick}`,
  );
});
