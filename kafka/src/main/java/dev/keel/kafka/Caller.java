package dev.keel.kafka;

import dev.keel.runtime.access.Principal;

/** Who has sent a request: its access token, and the {@code client.id} in its header. */
record Caller(Principal principal, String clientId) {}
