package dev.keel.microraft.fuzz;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Everyone who was ever asked to be a member, and the world that they share. */
final class Group {
  final Agenda agenda = new Agenda();
  final Random random;
  final Referee referee;
  final Links links;
  private final RaftConfig config;
  private final List<RaftEndpoint> founders = new ArrayList<>();
  private final List<Member> members = new ArrayList<>();

  Group(long seed, boolean oddFounders) {
    random = new Random(new SplittableRandom(seed).nextLong());
    referee = new Referee(seed);
    links = new Links(agenda, random);
    config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(3)
            .setLeaderElectionTimeoutMillis(600)
            .setCommitCountToTakeSnapshot(10 + random.nextInt(60))
            .setAppendEntriesRequestBatchSize(1 + random.nextInt(20))
            .setMaxPendingLogEntryCount(500)
            .setTransferSnapshotsFromFollowersEnabled(random.nextBoolean())
            .setRaftNodeReportPublishPeriodSecs(3_600)
            .build();
    int count = 3 + (oddFounders ? 2 * random.nextInt(2) : random.nextInt(3));
    IntStream.range(0, count).forEach(number -> founders.add(new Name(number)));
    founders.forEach(founder -> recruit());
  }

  Name recruit() {
    Member member = new Member(this, new Name(members.size()), config);
    members.add(member);
    member.start();
    return member.name();
  }

  List<RaftEndpoint> founders() {
    return founders;
  }

  Member member(RaftEndpoint endpoint) {
    return members.get(((Name) endpoint).number());
  }

  /** All who have not learned that they were removed. */
  List<Member> members() {
    return members.stream().filter(member -> !member.isRetired()).toList();
  }

  /** All who believe that they lead. */
  List<RaftNode> leaders() {
    List<RaftNode> leaders = new ArrayList<>();
    for (Member member : members) {
      member
          .node()
          .filter(node -> member.name().equals(node.getTerm().getLeaderEndpoint()))
          .ifPresent(leaders::add);
    }
    return leaders;
  }

  <T> T pick(Collection<T> choices) {
    return List.copyOf(choices).get(random.nextInt(choices.size()));
  }
}
