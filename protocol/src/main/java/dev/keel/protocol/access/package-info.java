/**
 * Access tokens: their secrets, the rights that they grant, and the list of them that every broker
 * keeps.
 */
@NullMarked
package dev.keel.protocol.access;

import org.jspecify.annotations.NullMarked;
