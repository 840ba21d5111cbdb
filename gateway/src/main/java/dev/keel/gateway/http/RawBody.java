package dev.keel.gateway.http;

import dev.keel.common.Bytes;

/** A response body that is sent as it is, and not printed as JSON. */
public record RawBody(String contentType, Bytes content) {}
