// Tells the player what is going on. The cluster's own words appear only in the developers' section.
import { getElement, setText } from "./board.js";

/** @type {Record<string, string>} */
const NOTICES_BY_REASON = {
  malformed: "This link does not work. Check the names and addresses in it.",
  unauthenticated: "You are not signed in. Open the game with a new link.",
  forbidden: "You are not invited to this match.",
  rate_limited: "The game is open in too many of your windows. Close some of them.",
};

/**
 * @param {string} status
 * @param {string} notice covers the board unless it is empty
 */
export function showStatus(status, notice) {
  setText("status", status);
  setText("notice-text", notice);
  getElement("notice").hidden = notice === "";
  getElement("take-over").hidden = status !== "in another window";
}

/** @param {string} status */
export function hasStatus(status) {
  return getElement("status").textContent === status;
}

/** @param {{reason?: string, message: string}} failure */
export function showError({ reason = "unknown", message }) {
  setText("error", `${reason}: ${message}`);
}

/**
 * Shows a refusal that concerns the player. The cluster's own failures show as missing frames.
 *
 * @param {{reason: string, message: string}} refusal
 */
export function showRefusal(refusal) {
  showError(refusal);
  const notice =
    refusal.message === "the match is full"
      ? "Sorry, the match is full. You join when a seat is free."
      : NOTICES_BY_REASON[refusal.reason];
  if (notice !== undefined) {
    showStatus("not admitted", notice);
  }
}
