/**
 * The runtime on a real machine: Netty's event loops, TCP, and a directory of files. Only the code
 * that starts a process or a client names this package; protocol logic sees its interfaces.
 */
@NullMarked
package dev.keel.runtime.real;

import org.jspecify.annotations.NullMarked;
