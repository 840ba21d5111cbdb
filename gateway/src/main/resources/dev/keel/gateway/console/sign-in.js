// The access token of this tab, and the page that asks for it.

import { h } from "./dom.js";
import { card, notice, pageHeader } from "./widgets.js";

// Not a cookie, so the browser never sends it by itself, for this page or for another.
const KEY = "keel-token";

export const savedToken = () => sessionStorage.getItem(KEY);

export function signOut() {
  sessionStorage.removeItem(KEY);
  location.reload();
}

/** `refusal` is the broker's reason, which is shown if a token was tried. That token is forgotten. */
export function signInPage(refusal) {
  const tried = savedToken() !== null;
  sessionStorage.removeItem(KEY);
  const input = h("input", {
    type: "password",
    required: true,
    pattern: "[ -~]+",
    autocomplete: "off",
    "aria-label": "Access token",
    placeholder: "Access token",
  });
  function onsubmit(event) {
    event.preventDefault();
    sessionStorage.setItem(KEY, input.value.trim());
    location.reload();
  }
  const form = h("form.sign-in", { onsubmit }, input, h("button", "Sign in"));
  return [
    pageHeader("Sign in"),
    ...(tried ? [notice("bad", refusal)] : []),
    card("This cluster needs an access token", "Get one from 'keel token create'. Only this tab keeps it.", null, form),
  ];
}
