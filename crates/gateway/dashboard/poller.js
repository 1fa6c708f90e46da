// Repeats a request, and knows whether what it last showed is current.

import { hasToken } from "./api.js";

/** A paused node accepts connections and never answers, so a late answer counts as an error. */
const MAX_DELAY_MS = 3000;
/** A slow request, such as a search of a million jobs, is repeated this many durations later. */
const BACKOFF_FACTOR = 3;
const MAX_BACKOFF_MS = 10000;

export class Poller {
  /** When the last successful refresh started. */
  refreshedAt = null;
  #error = null;
  #startedAt = null;
  #isRequested = false;
  #wake = () => {};

  /** Calls `refresh` while the tab is visible, never twice at once, until the token is gone. */
  async poll(refresh, intervalMs, onError) {
    while (hasToken()) {
      const startedAt = (this.#startedAt = Date.now());
      this.#isRequested = false;
      try {
        if (!document.hidden) {
          await refresh();
          [this.refreshedAt, this.#error] = [new Date(startedAt), null];
        }
      } catch (error) {
        this.#error = error;
        onError(error);
      }
      this.#startedAt = null;
      if (this.#isRequested) continue;
      const backoffMs = Math.min(BACKOFF_FACTOR * (Date.now() - startedAt), MAX_BACKOFF_MS);
      await new Promise((resolve) => {
        this.#wake = resolve;
        setTimeout(resolve, this.#error ? intervalMs : Math.max(intervalMs, backoffMs));
      });
    }
  }

  requestRefresh() {
    this.#isRequested = true;
    this.#wake();
  }

  /** Returns why the data may be old, or null. */
  getProblem() {
    const isLate = this.#startedAt !== null && Date.now() - this.#startedAt > MAX_DELAY_MS;
    return this.#error?.message ?? (isLate ? "the node does not answer" : null);
  }
}
