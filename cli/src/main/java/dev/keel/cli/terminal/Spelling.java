package dev.keel.cli.terminal;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;

/** Finds the word that was probably meant. */
public final class Spelling {
  private Spelling() {}

  /** The nearest candidate, if it is within one edit for each three letters, and two at most. */
  public static Optional<String> nearest(String typed, Collection<String> candidates) {
    int allowed = Math.clamp(typed.length() / 3, 1, 2);
    return candidates.stream()
        .filter(candidate -> !candidate.equals(typed) && distance(typed, candidate) <= allowed)
        .min(
            Comparator.<String>comparingInt(candidate -> distance(typed, candidate))
                .thenComparing(Comparator.naturalOrder()));
  }

  /** Levenshtein's distance, ignoring case, with a swap of neighbours as one edit. */
  private static int distance(String one, String other) {
    char[] a = one.toLowerCase(Locale.ROOT).toCharArray();
    char[] b = other.toLowerCase(Locale.ROOT).toCharArray();
    int[][] edits = new int[a.length + 1][b.length + 1];
    for (int i = 0; i <= a.length; i++) {
      for (int j = 0; j <= b.length; j++) {
        if (i == 0 || j == 0) {
          edits[i][j] = i + j;
          continue;
        }
        int replaced = edits[i - 1][j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1);
        edits[i][j] = Math.min(replaced, 1 + Math.min(edits[i - 1][j], edits[i][j - 1]));
        if (i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1]) {
          edits[i][j] = Math.min(edits[i][j], edits[i - 2][j - 2] + 1);
        }
      }
    }
    return edits[a.length][b.length];
  }
}
