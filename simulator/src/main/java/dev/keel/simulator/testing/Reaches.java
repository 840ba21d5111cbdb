package dev.keel.simulator.testing;

import dev.keel.protocol.Mark;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Fails a test whose method passes without running the named branches. Only the test's own thread
 * counts, which in a simulation runs every broker and client.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(MarkInterceptor.class)
public @interface Reaches {
  /** The marks that the test must reach: in every case, if it is parameterized. */
  Mark[] value() default {};

  /** The marks that at least one case must reach, for a test that sweeps a fault over time. */
  Mark[] inSomeCase() default {};
}
