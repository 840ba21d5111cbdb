package dev.keel.lab.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.lab.benchmark.age.AgeFigures;
import dev.keel.lab.benchmark.age.AgePlot;
import dev.keel.lab.benchmark.age.AgeRun;
import dev.keel.lab.benchmark.fleet.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "age",
    description = "Give a broker some days' segments, files and metadata, and measure it.",
    footer =
        "%nExamples:%n  keel-lab age --days 40 --json%n  keel-lab age --days 1,40,365 --plot aging.svg")
final class AgeCommand implements Callable<Integer> {
  @Option(
      names = "--days",
      paramLabel = "N",
      required = true,
      split = ",",
      description = "The age. Several are measured one after another.")
  List<Integer> days = new ArrayList<>();

  @Option(names = "--dir", paramLabel = "DIR", description = "Where to write; a year takes 2 GB.")
  Path directory = Workspace.temporary();

  // For scripts; off, since people read text. It has no measured gain, and no journal entry.
  @Option(names = "--json", description = "Print each age's figures as one JSON object.")
  boolean json;

  @Option(names = "--plot", paramLabel = "FILE", description = "Draw the figures as an SVG image.")
  @Nullable Path plot;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (days.stream().anyMatch(age -> age < 1)) {
      throw new IllegalArgumentException("Give an age of at least one day.");
    }
    Path data = Workspace.within(directory).resolve("data");
    List<AgeFigures> ages = new ArrayList<>();
    for (int age : new TreeSet<>(days)) {
      ages.add(AgeRun.run(age, data));
      Folders.delete(data);
      print(new ObjectMapper().valueToTree(ages.getLast()));
    }
    if (plot != null) {
      Files.writeString(plot, AgePlot.draw(ages));
    }
    return ages.stream().anyMatch(AgeFigures::showsBreach) ? 1 : 0;
  }

  private void print(JsonNode figures) {
    if (json) {
      System.out.println(figures);
    } else {
      figures
          .properties()
          .forEach(each -> System.out.printf("%-30s %10s%n", each.getKey(), each.getValue()));
    }
  }
}
