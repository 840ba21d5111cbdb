package dev.keel.protocol.topic;

/**
 * A vnode's word that a copy's last records are not the topic's. It is stored with the copy, since
 * a recovery may find no other trace of the history that left them out.
 *
 * @param from the first position that is left out
 * @param neverOpened whether a rollback took back the whole segment, and so all that its descriptor
 *     says
 */
public record TailMark(long from, boolean neverOpened) {}
