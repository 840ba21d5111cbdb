// Every request to the HTTP API goes through `get`.

import { savedToken } from "./sign-in.js";

const TIMEOUT_MS = 30_000;

let reportUnauthenticated;

/** Resolves, with the broker's reason, once a request is refused for want of a valid access token. */
export const unauthenticated = new Promise((resolve) => (reportUnauthenticated = resolve));

/** Calls `/v1/` + the path's parts, and gives the JSON. Empty query values are left out. */
export async function get(path, query, signal) {
  const url = new URL(`../v1/${path.map(encodeURIComponent).join("/")}`, document.baseURI);
  for (const [name, value] of Object.entries(query)) {
    if (value) url.searchParams.set(name, value);
  }
  const headers = savedToken() ? { Authorization: `Bearer ${savedToken()}` } : {};
  let response, body;
  try {
    response = await fetch(url, { headers, signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]) });
    body = await response.json();
  } catch (cause) {
    throw new Error(`The broker at ${location.host} does not answer. Any other broker serves this console too.`, {
      cause,
    });
  }
  if (response.status === 401) reportUnauthenticated(body.detail);
  if (!response.ok) throw Object.assign(new Error(body.detail), { code: body.code });
  return body;
}
