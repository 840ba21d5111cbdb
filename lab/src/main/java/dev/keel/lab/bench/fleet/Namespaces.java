package dev.keel.lab.bench.fleet;

import dev.keel.protocol.Invariant;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A network namespace for each server, joined to the others and to this machine's clients by a
 * router in one more. The router cuts traffic: a blackhole on the sender itself would fail its
 * calls at once, but one on the way tells nobody.
 *
 * <p>The namespaces have no names. Each is held by a process that waits on a pipe from this JVM, so
 * however the JVM ends they vanish, with their links and routes. Their addresses are taken from
 * loopback's range, so a client that is still calling by then sends nothing out of the machine.
 */
final class Namespaces implements Network {
  private static final int TIMED_OUT = 124;
  private static final int ROUTER = 253;
  private static final int CLIENTS = 254;

  private final String prefix;
  private final List<Process> holders = new ArrayList<>();
  private final Process router = hold();
  private final String link = "keel" + router.pid();

  /** No other run on this machine may have the same {@code subnet}. */
  Namespaces(int subnet, int servers) {
    prefix = "127.213." + subnet + ".";
    try {
      Shell.require(in(router) + "bash -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'");
      wire("", link, prefix + CLIENTS);
      for (int server = 0; server < servers; server++) {
        holders.add(hold());
        Shell.require(in(holders.get(server)) + "ip link set lo up");
        wire(in(holders.get(server)), "server" + server, host(server));
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Why this machine cannot make such a network, if it cannot. */
  static Optional<String> obstacle() {
    Shell.Ended trial =
        Shell.run(
            """
            unshare --net bash -ec 'nsenter --net=/proc/self/ns/net ip link add type veth
              ip rule add blackhole'
            """);
    return trial.status() == 0
        ? Optional.empty()
        : Optional.of(
            "A partition needs root, network namespaces and iproute2, but this machine says: "
                + trial.output().lines().findFirst().orElse("no"));
  }

  @Override
  public String host(int server) {
    return prefix + (server + 1);
  }

  @Override
  public List<String> enter(int server, List<String> command) {
    Stream<String> nsenter = Stream.of("nsenter", "-n", "-t", "" + holders.get(server).pid());
    return Stream.concat(nsenter, command.stream()).toList();
  }

  /** Drops all traffic between these servers and the rest. Cuts may overlap. */
  void cut(List<Integer> side) {
    changeRules("add", side);
  }

  void mend(List<Integer> side) {
    changeRules("del", side);
  }

  /** Whether one server hears anything at all, even a refusal, when it calls another. */
  boolean isAnswered(int from, int to, Duration patience) {
    String call =
        "timeout %s bash -c ': < /dev/tcp/%s/1'".formatted(patience.toMillis() / 1e3, host(to));
    return Shell.run(in(holders.get(from)) + call).status() != TIMED_OUT;
  }

  List<Integer> others(List<Integer> side) {
    return IntStream.range(0, holders.size()).filter(i -> !side.contains(i)).boxed().toList();
  }

  @Override
  public void close() {
    // Linux clears a dead namespace away in its own time, and the next run may want this subnet.
    Shell.run("ip link del " + link);
    holders.forEach(Process::destroyForcibly);
    router.destroyForcibly();
  }

  private void changeRules(String verb, List<Integer> side) {
    StringBuilder rules = new StringBuilder();
    String rule = "rule %s priority %d from %s to %s blackhole\n";
    int priority = 1 + side.getFirst();
    for (int inside : side) {
      for (int outside : others(side)) {
        rules.append(rule.formatted(verb, priority, host(inside), host(outside)));
        rules.append(rule.formatted(verb, priority, host(outside), host(inside)));
      }
    }
    Shell.require(in(router) + "ip -batch - <<< '" + rules + "'");
  }

  /**
   * The links carry packets as large as loopback's, so that they cost about as little. Routes to
   * the router go in the local table, to beat the one there for all of loopback's range.
   */
  private void wire(String inside, String name, String address) {
    Shell.require(
        """
        link=%s near=%s router=%s subnet=%s
        %s ip link add $link mtu 65535 type veth peer name $link mtu 65535 netns %d
        up="echo 1 > /proc/sys/net/ipv4/conf/$link/route_localnet; ip link set $link up"
        %7$s bash -ec "$up
          ip address add $router/32 dev $link
          ip route add $near dev $link src $router"
        %5$s bash -ec "$up
          ip address add $near/32 dev $link
          ip route add table local $router dev $link src $near
          ip route add table local $subnet via $router dev $link src $near"
        """
            .formatted(
                name, address, prefix + ROUTER, prefix + "0/24", inside, router.pid(), in(router)));
  }

  private static String in(Process holder) {
    return "nsenter -n -t " + holder.pid() + " ";
  }

  private static Process hold() {
    String script = "echo ready && read";
    Process holder = Shell.start(new ProcessBuilder("unshare", "--net", "bash", "-c", script));
    try (BufferedReader output = holder.inputReader(StandardCharsets.UTF_8)) {
      Invariant.check("ready".equals(output.readLine()), "a namespace can be made");
      return holder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
