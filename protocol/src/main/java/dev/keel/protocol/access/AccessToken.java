package dev.keel.protocol.access;

import dev.keel.common.Bytes;

/**
 * An access token as the brokers store it.
 *
 * @param id tokens are numbered from 1 in the order of their creation, and no number is used again
 * @param hash the {@link AccessSecret#hash} of its secret
 */
public record AccessToken(long id, Bytes hash, AccessPolicy policy) {}
