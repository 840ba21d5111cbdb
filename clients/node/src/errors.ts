const TRANSIENT = ["UNAVAILABLE", "OVERLOADED", "MINORITY", "DISK_FULL", "NOT_INITIALIZED"];

/** @internal The codes that tell a member that it has lost its keys. */
export const KEYS_LOST = ["NOT_OWNER", "UNKNOWN_MEMBER"];

/** "refused" if a call had no effect, for certain, and otherwise "unknown". */
export type Outcome = "refused" | "unknown";

/** A failure, with Keel's error code, such as NO_SUCH_TOPIC. */
export class KeelError extends Error {
  override readonly name = "KeelError";

  constructor(
    readonly code: string,
    readonly outcome: Outcome,
    message: string,
  ) {
    super(message);
  }

  /** Whether the same call may succeed later, or at another broker. */
  get transient(): boolean {
    return TRANSIENT.includes(this.code);
  }
}

/** @internal A call ended with no word from its broker. */
export class NoAnswer extends KeelError {
  constructor(details: string) {
    super("UNAVAILABLE", "unknown", `No broker answered: ${details}`);
  }
}

/** @internal */
export function hasCode(error: unknown, ...codes: string[]): error is KeelError {
  return error instanceof KeelError && codes.includes(error.code);
}

/** @internal The error to report if an earlier attempt at the call may have taken effect. */
export function afterUnknownAttempt(error: unknown): unknown {
  // These two codes' outcome already speaks of every copy of a commit.
  return error instanceof KeelError && !KEYS_LOST.includes(error.code)
    ? new KeelError(error.code, "unknown", error.message)
    : error;
}
