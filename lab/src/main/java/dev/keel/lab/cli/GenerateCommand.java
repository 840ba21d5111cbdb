package dev.keel.lab.cli;

import dev.keel.lab.benchmark.control.GeneratorProcess;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "generate",
    description = "Be one generator process of a run that 'bench --listen' conducts.",
    footer = "%nExample:%n  keel-lab generate alpha:7300")
final class GenerateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CONDUCTOR", description = "Its HOST:PORT.")
  String controller;

  @Option(names = "--scratch", paramLabel = "DIR", description = "Where to keep the trace.")
  Path scratch = Workspace.forTraces();

  @Override
  public Integer call() throws IOException, InterruptedException {
    GeneratorProcess.work(Address.parse(controller), scratch, SystemsUnderTest::of);
    return 0;
  }
}
