// The players of one match: their clients, their inputs and the gaps between their ticks.
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { KinetraClient } from "../../clients/javascript/src/index.js";
import { decodeFrame } from "./frame.js";
import { MatchChecker } from "./match-checker.js";

const BYTES = { format: "bytes" };

class GapMeter {
  lastTickTime = 0;
  #maxGapMillis = 0;

  #getGapMillis(now) {
    return Math.max(this.#maxGapMillis, now - (this.lastTickTime || now));
  }

  recordTick(now) {
    this.#maxGapMillis = this.#getGapMillis(now);
    this.lastTickTime = now;
  }

  /** Returns the longest gap since the previous call, including one that has not ended. */
  takeMaxGap(now) {
    const gapMillis = this.#getGapMillis(now);
    this.#maxGapMillis = 0;
    return gapMillis;
  }
}

export class Match {
  gapMeter = new GapMeter();
  #isHardMix;
  #addCount;

  constructor({ actor, index, hasInputs }, options, { addCount, onViolation }) {
    this.actor = actor;
    this.hasInputs = hasInputs;
    this.checker = new MatchChecker(actor, onViolation);
    this.#isHardMix = options.mix === "hard";
    this.#addCount = addCount;
    this.players = Array.from({ length: options.playersPerMatch }, () =>
      this.#connectPlayer(index, options.urls),
    );
  }

  #connectPlayer(matchIndex, urls) {
    const record = this.checker.addPlayer();
    const offset = (matchIndex + record.slot) % urls.length;
    const client = new KinetraClient({
      urls: [...urls.slice(offset), ...urls.slice(0, offset)],
      player: `p${matchIndex}-${record.slot}`,
      WebSocket,
      onRefused: ({ reason, message }) => this.#addCount(`connection_refused:${reason}`, message),
      onConnectionChange: (isConnected) => isConnected && this.#addCount("connects"),
    });
    const player = { record, client, gapMeter: new GapMeter() };
    const listener = {
      onUpdate: ({ value, fencingToken }) =>
        this.#handleFrame(player, decodeFrame(value), fencingToken),
      onRefused: (refusal) => this.checker.recordWatchEnd(record, refusal),
    };
    client.watch(this.actor, listener, BYTES);
    return player;
  }

  #handleFrame(player, frame, token) {
    const now = Date.now();
    this.#addCount("frames");
    if (frame.tick !== player.record.tick) {
      player.gapMeter.recordTick(now);
    }
    if (frame.tick > this.checker.maxTick) {
      this.gapMeter.recordTick(now);
      this.#addCount("ticks");
    }
    if (!this.checker.activationsByToken.has(token)) {
      this.#addCount("activations");
    }
    this.checker.recordFrame(player.record, frame, token);
  }

  #requestFrame() {
    return this.players[0].client.call(this.actor, "show", { slot: 0, number: 0 }, BYTES);
  }

  async start() {
    while ((await this.#requestFrame()).outcome !== "ok") {
      await sleep(500);
    }
  }

  #selectMethod(slot, number) {
    if (slot === 0 && this.actor.endsWith("-fail") && number % 200 === 199) {
      return "fail";
    }
    if (slot === 0 && this.actor.endsWith("-slow") && number % 100 === 99) {
      return "slow";
    }
    return number % 30 === slot ? "ask" : "step";
  }

  async sendInput({ record, client }) {
    const { slot } = record;
    const number = this.checker.recordSend(record);
    const method = this.#selectMethod(slot, number);
    if (this.#isHardMix && slot === 1 && number % 150 === 0) {
      client.moveNear(this.actor);
    }
    const expectsReply = method === "ask";
    const mustThrow = method === "fail";
    const lifetimeMillis = this.#isHardMix && slot === 2 ? 1000 : undefined;
    const inputOptions = { ...BYTES, expectsReply, lifetimeMillis };
    const { outcome, value, reason, message } = await client.sendInput(
      this.actor,
      method,
      { slot, number },
      inputOptions,
    );
    if (outcome === "ok") {
      this.#addCount("ok");
    } else {
      const key = outcome === "refused" ? `refused:${reason}` : mustThrow ? "thrown" : "unknown";
      this.#addCount(key, `${this.actor} slot=${slot} number=${number} ${message}`);
    }
    const reply =
      outcome === "ok" && expectsReply && value?.length ? decodeFrame(value) : undefined;
    this.checker.recordOutcome(record, number, outcome, { reply, mustThrow });
    this.checker.isLossAnnounced ||= reason === "state_lost";
  }

  /** The call also starts a stopped match, so it must follow the deadline for ticks or a loss. */
  async probeForLoss() {
    if ((await this.#requestFrame()).reason === "state_lost") {
      this.checker.isLossAnnounced = true;
    }
  }

  async checkEnd() {
    let result = await this.#requestFrame();
    for (
      let attempt = 1;
      attempt < 10 && result.outcome !== "ok" && result.reason !== "state_lost";
      attempt++
    ) {
      await sleep(500);
      result = await this.#requestFrame();
    }
    const { outcome, value, reason, message } = result;
    this.#addCount(`final:${reason ?? outcome}`);
    this.checker.checkEnd(outcome === "ok" ? decodeFrame(value) : undefined, {
      outcome,
      reason,
      message,
    });
  }
}
