import { isUtf8 } from "node:buffer";
import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { homedir } from "node:os";
import { type ChannelCredentials, credentials, InterceptingCall, type Interceptor } from "@grpc/grpc-js";

/** @internal Adds a token to each call. The default is in the file KEEL_TOKEN_FILE, or KEEL_TOKEN. */
export function authorization(given?: string): Interceptor[] {
  const [source, text] = given ? ["token", String(given)] : tokenFromEnvironment();
  const token = text?.trim();
  if (token === undefined) {
    return [];
  }
  // gRPC would quote a value that it cannot send, in its error.
  if (!/^keel_\d+_[\w-]+$/.test(token)) {
    throw new TypeError(
      `${source} does not hold an access token: give one as 'keel token create' printed it, ` +
        "with no quotes or other words.",
    );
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

/** @internal Trusts only the CAs in a file, by default KEEL_TLS_CA. With no file there is no TLS. */
export function trust(given?: string): ChannelCredentials {
  const [source, file] = given ? ["tlsCa", given] : ["KEEL_TLS_CA", process.env.KEEL_TLS_CA];
  if (!file) {
    return credentials.createInsecure();
  }
  const text = read(source, file);
  try {
    // TLS would pass over a damaged certificate, and then fail every call.
    const blocks = text.match(/-----BEGIN CERTIFICATE-----[^-]*(-----END CERTIFICATE-----)?/g);
    const roots = (blocks ?? [""]).map((block) => new X509Certificate(block).toString());
    return credentials.createSsl(Buffer.from(roots.join("")));
  } catch (cause) {
    const message = `The file ${file} (${source}) does not hold certificates in PEM, or one is damaged or indented.`;
    throw new Error(message, { cause });
  }
}

function tokenFromEnvironment(): [source: string, token: string | undefined] {
  const file = process.env.KEEL_TOKEN_FILE;
  return file
    ? [`The file ${file} (KEEL_TOKEN_FILE)`, read("KEEL_TOKEN_FILE", file).trim().split("\n")[0]]
    : ["KEEL_TOKEN", process.env.KEEL_TOKEN || undefined];
}

/** No error quotes the contents, also where they were given in place of the file's name. */
function read(source: string, file: string | URL): string {
  if (/keel_\d+_[\w-]{43}|-----BEGIN/.test(String(file))) {
    throw new TypeError(`${source} must be the name of a file, not its contents.`);
  }
  let bytes: Buffer;
  try {
    bytes = readFileSync(typeof file === "string" ? file.replace(/^~(?=[/\\])/, homedir) : file);
  } catch (error) {
    (error as Error).message = `${source} cannot be read: ${(error as Error).message}`;
    throw error;
  }
  if (!isUtf8(bytes)) {
    throw new Error(
      `The file ${file} (${source}) is not text in UTF-8: convert it from UTF-16 or a binary form.`,
    );
  }
  return bytes.toString();
}
