package dev.keel.simulator.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. It counts as skipped while it fails for the stated reason.
 * It fails if it passes, or if it fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedToFail {
  /** Its number in {@code journal/bugs.md}, and among the README's known issues. */
  int bug();

  /** A part of the failure's message, or of a cause's. */
  String with();

  /**
   * The cases of a parameterized test that fail, counted from 1. The others are controls, and must
   * pass. By default every case fails.
   */
  int[] cases() default {};
}
