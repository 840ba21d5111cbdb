import { NoAnswer } from "./errors.js";

const SMALLEST_SHARE = 1 / 512;
const QUICK_MS = 2000;

/**
 * Sizes a stream's messages to its link. A message that is too large for a slow link would fail at
 * every attempt. So one that gets no answer makes the next smaller, the more so the longer it took.
 * Quick ones restore the size.
 */
export class Pace {
  #share = 1;

  get isSlowed(): boolean {
    return this.#share < 1;
  }

  limit(largest: number): number {
    return Math.max(Math.min(1, largest), Math.floor(largest * this.#share));
  }

  /** Times one message. The request may have asked the broker to wait. */
  async transfer<T>(answer: Promise<T>, waitMs = 0): Promise<T> {
    const began = performance.now();
    try {
      const response = await answer;
      if (performance.now() - began < waitMs + QUICK_MS) {
        this.#share = Math.min(1, 2 * this.#share);
      }
      return response;
    } catch (error) {
      const tookMs = performance.now() - began;
      if (tookMs > QUICK_MS && error instanceof NoAnswer) {
        this.#share = Math.max(SMALLEST_SHARE, (this.#share * 1000) / tookMs);
      }
      throw error;
    }
  }
}
