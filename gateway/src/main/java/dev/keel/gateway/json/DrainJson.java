package dev.keel.gateway.json;

import dev.keel.client.DrainProgress;
import java.util.Locale;

/** A {@link DrainProgress}, as JSON. */
public record DrainJson(String broker, String state, int vnodes, int segments) {
  public static DrainJson of(DrainProgress progress) {
    return new DrainJson(
        progress.broker(),
        progress.state().name().toLowerCase(Locale.ROOT),
        progress.vnodes(),
        progress.segments());
  }
}
