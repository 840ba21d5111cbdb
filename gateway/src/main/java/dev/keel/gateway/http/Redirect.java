package dev.keel.gateway.http;

/** A response that sends the HTTP client to another path, which is relative to the request's. */
public record Redirect(String location) {}
