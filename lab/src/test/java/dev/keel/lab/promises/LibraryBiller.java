package dev.keel.lab.promises;

import dev.keel.client.KeelClient;
import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Received;
import dev.keel.lab.recording.RecordedConsumer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bills on commit, through a {@code GroupConsumer}. It may quit with records uncommitted. */
final class LibraryBiller {
  private final Team team;
  private final KeelClient client;
  private final List<Event> unbilled = new ArrayList<>();
  private @Nullable RecordedConsumer consumer;
  private String stay = "";

  LibraryBiller(Team team, KeelClient client) {
    this.team = team;
    this.client = client;
  }

  void step() {
    RecordedConsumer member = consumer;
    if (member == null) {
      consumer =
          Await.attempt(RecordedConsumer.join(team.recorder, client, team.group, team.topics))
              .orElse(null);
    } else if (team.quits()) {
      Await.answer(member.leave());
      consumer = null;
    } else {
      Await.attempt(member.poll(team.pollSize(), Team.POLL_WAIT))
          .ifPresent(received -> handle(member, received));
    }
  }

  private void handle(RecordedConsumer member, Received received) {
    if (!received.mark().client().equals(stay)) {
      stay = received.mark().client();
      unbilled.clear();
    }
    team.latest = received;
    unbilled.addAll(received.events());
    if (team.commitsAfter(received) && Await.attempt(member.commit(received)).isPresent()) {
      team.billed.advance(unbilled);
      unbilled.clear();
    }
  }
}
