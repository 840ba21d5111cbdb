/** What the tests of several modules share, beside the simulator itself. */
@NullMarked
package dev.keel.simulator.testing;

import org.jspecify.annotations.NullMarked;
