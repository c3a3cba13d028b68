import { EventChannel } from "./event-channel.js";
import { encodeClose } from "./frames.js";
import { InputChannel } from "./input-channel.js";
import { checkBodySize, checkNames, createRefusal, toRefusal } from "./outcomes.js";
import { WatchChannel } from "./watch-channel.js";

/** @import { Start } from "./event-channel.js" */
/** @import { GatewayFrame } from "./frames.js" */
/** @import { Input } from "./input-channel.js" */
/** @import { Limits, Refused, TopicListener, WatchListener } from "./types.js" */

/** @type {Limits} What applies before the first `WELCOME`. */
const INITIAL_LIMITS = {
  maxBodySize: Infinity,
  maxChannelCount: 256,
  windowCount: 1_024,
  windowSize: 256 * 1_024,
};

/** A client's watches, subscriptions and numbered inputs, which outlive its connections. */
export class Channels {
  /** @type {((frame: Uint8Array) => void) | undefined} Defined while a gateway reads frames. */
  #send;
  #limits = INITIAL_LIMITS;
  #nextChannel = 1;
  #inputCount = 0;
  #inputSize = 0;
  /** @type {Map<number, WatchChannel | EventChannel | InputChannel>} */
  #channelsByNumber = new Map();
  /** @type {Map<string, WatchChannel>} */
  #watchesByActor = new Map();
  /** @type {Map<string, InputChannel>} The least recently used one first. */
  #inputChannelsByActor = new Map();
  /** @type {Set<InputChannel>} Those that wait for a slot at the gateway, the oldest first. */
  #heldChannels = new Set();
  #getSuspendedMillis;

  /** @param {() => number} getSuspendedMillis That of the core's environment. */
  constructor(getSuspendedMillis) {
    this.#getSuspendedMillis = getSuspendedMillis;
  }

  /**
   * Returns the function that cancels the watch.
   *
   * @param {string} actor
   * @param {Required<WatchListener<Uint8Array>>} listener
   */
  addWatch(actor, listener) {
    if (this.#watchesByActor.has(actor)) {
      throw new Error(`actor=${actor} is already watched by this client`);
    }
    const refusal = checkNames(actor);
    if (refusal !== undefined) {
      listener.onRefused(refusal);
      return () => {};
    }
    const watch = new WatchChannel(this.#allocateChannel(), actor, listener);
    this.#watchesByActor.set(actor, watch);
    return this.#openReceiver(watch);
  }

  /**
   * Returns the function that cancels the subscription.
   *
   * @param {string} actor
   * @param {Required<TopicListener<Uint8Array>>} listener
   * @param {Start} start
   */
  addSubscription(actor, listener, start) {
    const refusal = checkNames(actor);
    if (refusal !== undefined) {
      listener.onRefused(refusal);
      return () => {};
    }
    return this.#openReceiver(new EventChannel(this.#allocateChannel(), actor, listener, start));
  }

  /**
   * @param {string} actor
   * @param {Input} input
   */
  addInput(actor, input) {
    const { body, method, onOutcome } = input;
    const refusal =
      checkNames(actor, method) ??
      checkBodySize(body, this.#limits.maxBodySize) ??
      this.#checkWindow(body.length);
    if (refusal !== undefined) {
      onOutcome(refusal);
      return;
    }
    let channel = this.#inputChannelsByActor.get(actor);
    if (channel === undefined) {
      channel = new InputChannel(this.#nextChannel++, actor);
      this.#channelsByNumber.set(channel.channel, channel);
      this.#heldChannels.add(channel);
    }
    this.#inputChannelsByActor.delete(actor);
    this.#inputChannelsByActor.set(actor, channel);
    this.#inputCount++;
    this.#inputSize += body.length;
    channel.add({
      ...input,
      onOutcome: (outcome) => {
        this.#inputCount--;
        this.#inputSize -= body.length;
        onOutcome(outcome);
      },
    });
    this.#flush(channel);
    this.#admitHeldChannels();
  }

  /**
   * Continues every channel on a new connection.
   *
   * @param {(frame: Uint8Array) => void} send
   * @param {Limits} limits
   */
  resume(send, limits) {
    this.#send = send;
    this.#limits = limits;
    this.#listReceivers().forEach((receiver) => send(receiver.encodeOpen()));
    this.#inputChannelsByActor.forEach((channel) => this.#flush(channel));
  }

  /** Sends nothing more on this connection, which may still deliver frames. */
  suspend() {
    this.#send = undefined;
  }

  detach() {
    this.suspend();
    this.#channelsByNumber.forEach((channel) => channel.detach());
  }

  /** @param {Extract<GatewayFrame, { channel: number }>} frame */
  handleFrame(frame) {
    const channel = this.#channelsByNumber.get(frame.channel);
    if (frame.type === "PART") {
      channel?.parts.add(frame.bytes);
    } else if (channel instanceof InputChannel) {
      channel.handleFrame(frame);
      if (
        frame.type === "OUTCOME" &&
        this.#heldChannels.size > 0 &&
        !channel.hasUnconfirmed &&
        !channel.isIdle
      ) {
        this.#yieldSlot(channel);
      } else {
        this.#flush(channel);
      }
      this.#admitHeldChannels();
    } else if (channel !== undefined && frame.type === "CLOSED") {
      this.#removeReceiver(channel);
      channel.listener.onRefused(toRefusal(frame.status, frame.message));
    } else {
      channel?.handleFrame(frame);
    }
  }

  /**
   * @param {string} actor
   * @param {bigint} fencingToken
   */
  handleReply(actor, fencingToken) {
    this.#watchesByActor.get(actor)?.handleReply(fencingToken);
  }

  /** @param {number} nowMillis */
  poll(nowMillis) {
    this.#inputChannelsByActor.forEach((channel) => channel.refuseExpired(nowMillis));
    this.#admitHeldChannels();
  }

  /** @param {Refused} refusal The outcome of each channel, and of the inputs that were never sent. */
  stop(refusal) {
    for (const channel of this.#inputChannelsByActor.values()) {
      if (channel.isIdle) {
        this.#closeInputChannel(channel);
      }
      channel.endInputs(refusal);
    }
    this.#listReceivers().forEach((receiver) => receiver.listener.onRefused(refusal));
    this.suspend();
    this.#channelsByNumber.clear();
    this.#watchesByActor.clear();
    this.#inputChannelsByActor.clear();
    this.#heldChannels.clear();
  }

  /** @param {number} bodySize */
  #checkWindow(bodySize) {
    const { windowCount, windowSize } = this.#limits;
    const isFull =
      this.#inputCount >= windowCount ||
      (this.#inputCount > 0 && this.#inputSize + bodySize > windowSize);
    return isFull
      ? createRefusal("overloaded", `${this.#inputCount} inputs are still unconfirmed`)
      : undefined;
  }

  #allocateChannel() {
    this.#tryFreeSlot();
    return this.#nextChannel++;
  }

  get #hasFreeSlot() {
    return this.#channelsByNumber.size - this.#heldChannels.size < this.#limits.maxChannelCount;
  }

  /** At the gateway's limit, this closes the idle input channel that was used least recently. */
  #tryFreeSlot() {
    for (const channel of this.#inputChannelsByActor.values()) {
      if (this.#hasFreeSlot) {
        break;
      }
      if (channel.isIdle) {
        this.#closeInputChannel(channel);
      }
    }
    return this.#hasFreeSlot;
  }

  /** If receivers have all slots, none becomes idle, so the gateway gets the channel to refuse. */
  #admitHeldChannels() {
    while (
      this.#heldChannels.size > 0 &&
      (this.#tryFreeSlot() || this.#heldChannels.size === this.#inputChannelsByActor.size)
    ) {
      const [oldest] = this.#heldChannels;
      if (oldest !== undefined) {
        this.#heldChannels.delete(oldest);
        this.#flush(oldest);
      }
    }
  }

  /**
   * Closes `channel`, and queues its waiting inputs behind the held channels.
   *
   * @param {InputChannel} channel
   */
  #yieldSlot(channel) {
    const successor = channel.createSuccessor(this.#nextChannel++);
    this.#closeInputChannel(channel);
    this.#channelsByNumber.set(successor.channel, successor);
    this.#inputChannelsByActor.set(successor.actor, successor);
    this.#heldChannels.add(successor);
  }

  /** @param {InputChannel} channel */
  #closeInputChannel(channel) {
    this.#channelsByNumber.delete(channel.channel);
    this.#inputChannelsByActor.delete(channel.actor);
    this.#heldChannels.delete(channel);
    if (channel.state !== "CLOSED") {
      this.#send?.(encodeClose(channel));
    }
  }

  /** @param {WatchChannel | EventChannel} receiver */
  #openReceiver(receiver) {
    this.#channelsByNumber.set(receiver.channel, receiver);
    this.#send?.(receiver.encodeOpen());
    return () => {
      if (this.#removeReceiver(receiver)) {
        this.#send?.(encodeClose(receiver));
      }
    };
  }

  /** @param {WatchChannel | EventChannel} receiver */
  #removeReceiver(receiver) {
    if (this.#watchesByActor.get(receiver.actor) === receiver) {
      this.#watchesByActor.delete(receiver.actor);
    }
    return this.#channelsByNumber.delete(receiver.channel);
  }

  #listReceivers() {
    return [...this.#channelsByNumber.values()].flatMap((channel) =>
      channel instanceof InputChannel ? [] : [channel],
    );
  }

  /** @param {InputChannel} channel */
  #flush(channel) {
    if (this.#send !== undefined && !this.#heldChannels.has(channel)) {
      channel.flush(
        this.#send,
        Math.min(this.#limits.maxBodySize, this.#limits.windowSize),
        this.#getSuspendedMillis(),
        this.#heldChannels.size > 0,
      );
    }
  }
}
