/**
 * Keeps this broker's copy of the list of access tokens, and enforces it on Keel's protocol. {@link
 * dev.keel.broker.access.RequiredRights} says what each request needs.
 */
@NullMarked
package dev.keel.broker.access;

import org.jspecify.annotations.NullMarked;
