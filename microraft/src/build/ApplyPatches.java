import com.github.difflib.UnifiedDiffUtils;
import com.github.difflib.patch.PatchFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Applies a folder of patches, in the order of their names, so that a build needs only a JDK. */
final class ApplyPatches {
  private static final String TARGET = "+++ b/";
  private static final String NO_SOURCE = "\n--- /dev/null\n";

  private ApplyPatches() {}

  public static void main(String[] arguments) throws IOException {
    Path sources = Path.of(arguments[1]);
    try (Stream<Path> patches = Files.list(Path.of(arguments[0]))) {
      for (Path patch : patches.filter(p -> p.toString().endsWith(".patch")).sorted().toList()) {
        apply(patch, sources);
      }
    }
  }

  private static void apply(Path patch, Path sources) throws IOException {
    List<String> sections = List.of(Files.readString(patch).split("(?m)^diff --git "));
    for (String section : sections.subList(1, sections.size())) {
      List<String> diff = section.lines().dropWhile(line -> !line.startsWith(TARGET)).toList();
      Path file = sources.resolve(diff.get(0).substring(TARGET.length()));
      try {
        Files.write(
            file,
            section.contains(NO_SOURCE)
                ? diff.stream().skip(2).map(added -> added.substring(1)).toList()
                : UnifiedDiffUtils.parseUnifiedDiff(diff).applyTo(Files.readAllLines(file)));
      } catch (PatchFailedException e) {
        throw new IOException(patch.getFileName() + " does not fit " + file, e);
      }
    }
  }
}
