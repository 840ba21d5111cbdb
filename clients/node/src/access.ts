import { readFileSync } from "node:fs";
import { InterceptingCall, type Interceptor } from "@grpc/grpc-js";

/** @internal Adds a token to each call. The default is in the file KEEL_TOKEN_FILE, or KEEL_TOKEN. */
export function authorization(given?: string): Interceptor[] {
  const token = (given || tokenFromEnvironment())?.trim();
  if (token === undefined) {
    return [];
  }
  // gRPC would quote a value that it cannot send, in its error.
  if (!/^keel_\d+_[\w-]+$/.test(token)) {
    throw new TypeError("That is not an access token: pass one as 'keel token create' printed it.");
  }
  const addToken: Interceptor = (options, nextCall) =>
    new InterceptingCall(nextCall(options), {
      start(metadata, listener, next) {
        metadata.set("authorization", `Bearer ${token}`);
        next(metadata, listener);
      },
    });
  return [addToken];
}

function tokenFromEnvironment(): string | undefined {
  const file = process.env.KEEL_TOKEN_FILE;
  return file
    ? readFileSync(file, "utf8").trim().split("\n")[0]
    : process.env.KEEL_TOKEN || undefined;
}
