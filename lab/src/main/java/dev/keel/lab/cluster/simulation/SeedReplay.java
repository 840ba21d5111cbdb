package dev.keel.lab.cluster.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.common.Bytes;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.simulator.Transmission;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs one seed and prints its events, each line headed by the simulated time. */
public final class SeedReplay {
  private static final int LONGEST_FRAME_LINE = 600;

  private final PrintStream out;
  private final Simulation simulation;
  private final Map<List<Long>, Request<?>> asked = new HashMap<>();

  public SeedReplay(long seed, int minBrokers, PrintStream out) {
    this.out = out;
    this.simulation = new Simulation(seed, minBrokers, this::tell);
  }

  public Simulation simulation() {
    return simulation;
  }

  /** Whatever is printed here goes into the story, under the name of the loop that printed it. */
  public PrintStream logs() {
    return new PrintStream(out, true, UTF_8) {
      @Override
      public void println(@Nullable String line) {
        tell(simulation.world().runningLoop().orElse("") + " " + line);
      }
    };
  }

  /** Tells of every message too, but for signs of life. */
  public void showFrames() {
    simulation.world().tap(sent -> describe(sent).ifPresent(text -> tell(sent, text)));
  }

  private Optional<String> describe(Transmission sent) {
    return switch (Frame.CODEC.decode(sent.frame())) {
      case Frame.Ping ping -> Optional.empty();

      case Frame.Call(long id, Request<?> request) -> {
        asked.put(List.of(sent.connection(), id), request);
        yield Optional.of("#" + id + " " + request);
      }
      case Frame.Answer(long id, Bytes reply) ->
          Optional.ofNullable(asked.remove(List.of(sent.connection(), id)))
              .map(
                  request ->
                      "#%d answers %s: %s"
                          .formatted(
                              id,
                              request.getClass().getSimpleName(),
                              request.replyCodec().decode(reply)));
      case Notice.Raft raft ->
          Optional.of("Raft " + raft.group() + " " + RaftEnvelope.CODEC.decode(raft.message()));
      case Frame other -> Optional.of(other.toString());
    };
  }

  private void tell(Transmission sent, String text) {
    tell(
        "%s > %s (%d) %s"
            .formatted(
                sent.from(),
                sent.to(),
                sent.connection(),
                text.substring(0, Math.min(text.length(), LONGEST_FRAME_LINE))));
  }

  private void tell(String line) {
    out.printf(Locale.ROOT, "%11.6f %s%n", simulation.world().now().toNanos() / 1e9, line);
  }
}
