package dev.keel.lab.benchmark.fleet;

import dev.keel.protocol.Invariant;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A network namespace for each server, joined to the others and to this machine's clients by a
 * router in one more. The router cuts traffic: a blackhole on the sender itself would fail its
 * calls at once, but one on the way tells nobody.
 *
 * <p>All clients live in this JVM, on one clock and at one address. So that some can be cut off and
 * others not, each server has several addresses, its <i>doors</i>.
 *
 * <p>The namespaces have no names. Each is held by a process that waits on a pipe from this JVM, so
 * however the JVM ends they vanish, with their links and routes. Their addresses are taken from
 * loopback's range, so a client that is still calling by then sends nothing out of the machine.
 */
public final class Namespaces implements FleetNetwork {
  /** How many addresses a server has. Servers and most clients use only door 0. */
  public static final int ZONES = 3;

  private static final int FIRST_NET = 213;
  private static final int TIMED_OUT = 124;
  private static final int PRIORITIES = 30_000;
  private static final int ROUTER = 253;
  private static final int CLIENTS = 254;

  private final int subnet;
  private final AtomicInteger cuts = new AtomicInteger();
  private final List<Process> holders = new ArrayList<>();
  private final Process router = hold();
  private final String link = "keel" + router.pid();

  /** The {@code subnet} is the number of a {@link PortBlock}, so no other run has it. */
  Namespaces(int subnet, int servers) {
    this.subnet = subnet;
    try {
      Shell.require(in(router) + "bash -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'");
      wire("", link, List.of(clients()));
      for (int server = 0; server < servers; server++) {
        holders.add(hold());
        Shell.require(in(holders.get(server)) + "ip link set lo up");
        wire(in(holders.get(server)), "server" + server, everyZoneAddress(server + 1));
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Why this machine cannot make such a network, if it cannot. */
  public static Optional<String> obstacle() {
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
    return address(0, server + 1);
  }

  public List<String> hosts(List<Integer> servers) {
    return servers.stream().map(this::host).toList();
  }

  /** One of the addresses of the server whose first is {@code host}. */
  public String zoneAddress(String host, int zone) {
    return address(zone, Integer.parseInt(host.substring(host.lastIndexOf('.') + 1)));
  }

  /** All the addresses of the server whose first is {@code host}, in the order of the zones. */
  public static List<String> addressesOf(String host) {
    String[] bytes = host.split("\\.", -1);
    return IntStream.range(0, ZONES)
        .mapToObj(
            zone -> "127.%d.%s.%s".formatted(Integer.parseInt(bytes[1]) + zone, bytes[2], bytes[3]))
        .toList();
  }

  /** Where clients call from. */
  public String clients() {
    return address(0, CLIENTS);
  }

  @Override
  public String listenOn() {
    return "0.0.0.0";
  }

  @Override
  public List<String> enter(int server, List<String> command) {
    Stream<String> nsenter = Stream.of("nsenter", "-n", "-t", "" + holders.get(server).pid());
    return Stream.concat(nsenter, command.stream()).toList();
  }

  /** Drops these flows, and gives what lets them pass again. Cuts may overlap. */
  public Runnable drop(List<PacketFlow> flows) {
    int priority = 1 + cuts.getAndIncrement() % PRIORITIES;
    changeRules("add", priority, flows);
    return () -> changeRules("del", priority, flows);
  }

  /** Whether one server hears anything at all, even a refusal, when it calls another. */
  public boolean isAnswered(int from, int to, Duration patience) {
    String call =
        "timeout %s bash -c ': < /dev/tcp/%s/1'".formatted(patience.toMillis() / 1e3, host(to));
    return Shell.run(in(holders.get(from)) + call).status() != TIMED_OUT;
  }

  public List<Integer> others(List<Integer> side) {
    return IntStream.range(0, holders.size()).filter(i -> !side.contains(i)).boxed().toList();
  }

  @Override
  public void close() {
    // Linux clears a dead namespace away in its own time, and the next run may want this subnet.
    Shell.run("ip link del " + link);
    holders.forEach(Process::destroyForcibly);
    router.destroyForcibly();
  }

  private void changeRules(String verb, int priority, List<PacketFlow> flows) {

    String rules =
        flows.stream()
            .map(
                flow ->
                    "rule %s priority %d from %s to %s blackhole\n"
                        .formatted(verb, priority, flow.from(), flow.to()))
            .collect(Collectors.joining());
    Shell.require(in(router) + "ip -batch - <<< '" + rules + "'");
  }

  /**
   * The links carry packets as large as loopback's, so that they cost about as little. Routes to
   * the router go in the local table, to beat the one there for all of loopback's range.
   */
  private void wire(String inside, String name, List<String> addresses) {
    Shell.require(
        """
        export link=%s near=%s all='%s' router=%s subnets='%s'
        %s ip link add $link mtu 65535 type veth peer name $link mtu 65535 netns %d
        up='echo 1 > /proc/sys/net/ipv4/conf/$link/route_localnet; ip link set $link up'
        %8$s bash -ec "$up"'
          ip address add $router/32 dev $link
          for one in $all; do ip route add $one dev $link src $router; done'
        %6$s bash -ec "$up"'
          for one in $all; do ip address add $one/32 dev $link; done
          ip route add table local $router dev $link src $near
          for subnet in $subnets; do
            ip route add table local $subnet/24 via $router dev $link src $near
          done'
        """
            .formatted(
                name,
                addresses.getFirst(),
                String.join(" ", addresses),
                address(0, ROUTER),
                String.join(" ", everyZoneAddress(0)),
                inside,
                router.pid(),
                in(router)));
  }

  private List<String> everyZoneAddress(int number) {
    return IntStream.range(0, ZONES).mapToObj(zone -> address(zone, number)).toList();
  }

  private String address(int zone, int number) {
    return "127.%d.%d.%d".formatted(FIRST_NET + subnet / 256 * ZONES + zone, subnet % 256, number);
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
