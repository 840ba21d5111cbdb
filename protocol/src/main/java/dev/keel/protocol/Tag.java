package dev.keel.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that stands for a sealed interface's variant, or for an enum's constant, on the wire
 * and on disk. Names and the order of declaration never reach the bytes, so both may change. A tag
 * must not change, and the tag of a removed variant must not be used again.
 *
 * <p>Variants count from 1. Constants count from 0, and a missing field reads as constant 0.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
  int value();

  /** Whether this enum constant is read in place of any that this build does not have. */
  boolean fallback() default false;
}
