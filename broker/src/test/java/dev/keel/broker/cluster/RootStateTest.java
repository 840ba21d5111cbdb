package dev.keel.broker.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.cluster.bootstrap.InitialClusterMap;
import dev.keel.broker.cluster.map.RootCommand;
import dev.keel.broker.cluster.map.RootState;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Result;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RootStateTest {
  private static final ClusterMap FOUNDING =
      InitialClusterMap.of(
          new ClusterId(1), List.of(broker("a", 1), broker("b", 2), broker("c", 3)), 4, 100);

  private final RootState state = new RootState(() -> {});

  private static Broker broker(String name, long disk) {
    return new Broker(new BrokerId(name), new DiskId(disk), new Address(name, 1));
  }

  private Result<Long> epochAfter(RootCommand command) {
    return state.apply(command, new Term(1)).map(ClusterMap::epoch);
  }

  @BeforeEach
  void begin() {
    epochAfter(new RootCommand.Initialize(FOUNDING));
  }

  @Test
  void repeatedCommandsChangeNothing() {
    var registerBroker = new RootCommand.RegisterBroker(broker("d", 4), null, 0);

    assertThat(epochAfter(registerBroker)).isEqualTo(Result.ok(2L));
    assertThat(epochAfter(registerBroker)).isEqualTo(Result.ok(2L));
    assertThat(epochAfter(new RootCommand.Initialize(FOUNDING))).isEqualTo(Result.ok(2L));
  }

  @Test
  void ofTwoDisksThatWouldReplaceALostOneOnlyTheFirstDoes() {
    var lost = new DiskId(3);

    assertThat(epochAfter(new RootCommand.RegisterBroker(broker("c", 4), lost, 0)))
        .isEqualTo(Result.ok(2L));
    assertThat(epochAfter(new RootCommand.RegisterBroker(broker("c", 5), lost, 0)))
        .isEqualTo(Result.failed(RootState.idTaken(broker("c", 5))));
  }

  @Test
  void aRevisionOfAnOldMapIsRefused() {
    var replaceMap =
        new RootCommand.ReplaceMap(FOUNDING.withLost(List.of(new DiskId(3))).inNextEpoch());
    epochAfter(new RootCommand.RegisterBroker(broker("d", 4), null, 0));

    assertThat(epochAfter(replaceMap)).isInstanceOf(Result.Failed.class);
    assertThat(requireNonNull(state.map()).lost()).isEmpty();
  }

  @Test
  void aSnapshotCarriesTheMapOrItsAbsence() {
    var copy = new RootState(() -> {});
    copy.restore(state.snapshot());
    state.restore(new RootState(() -> {}).snapshot());

    assertThat(copy.map()).isEqualTo(FOUNDING);
    assertThat(state.map()).isNull();
  }
}
