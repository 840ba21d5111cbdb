"""The faults of brokers, links and members. Each takes a turn, which picks its victim, and how long it lasts."""

import contextlib
import signal
import time

from clients import GROUPS

OF_ONE_BROKER = ("kill", "stop", "power_cut", "reboot", "pause", "cut", "isolate")
OF_A_GROUP = ("freeze_member", "cut_member", "kill_member", "slow_members")


class Faults:
    """Needs `cluster`, `clients`, `facts`, `dice` and `complaints`."""

    def kill(self, broker, seconds):
        self.cluster.kill(broker)
        time.sleep(seconds)
        self.cluster.launch(broker)

    def stop(self, broker, seconds):
        self.cluster.stop(broker)
        time.sleep(seconds)
        self.cluster.launch(broker)

    def power_cut(self, broker: int, seconds: float) -> None:
        self.cluster.kill(broker)
        self.cluster.lose_memory(broker)
        time.sleep(seconds)
        self.cluster.launch(broker)

    def reboot(self, broker: int, seconds: float) -> None:
        self.cluster.stop(broker)
        self.power_cut(broker, seconds)

    def cut(self, broker, seconds, from_clients=False):
        self.cluster.cut(broker, from_clients)
        time.sleep(seconds)
        self.cluster.heal()

    def isolate(self, broker, seconds):
        self.cut(broker, seconds, from_clients=True)

    def pause(self, broker, seconds):
        self.cluster.pause(broker)
        time.sleep(seconds)
        self.cluster.resume(broker)

    def two(self, broker, seconds):
        with self.disturbing():
            self.cluster.pause(other := (broker + 1) % self.cluster.size)
            self.pause(broker, seconds)
            self.cluster.resume(other)

    def blips(self, _, seconds):
        end = time.monotonic() + seconds
        with self.disturbing():
            while time.monotonic() < end:
                self.pause(self.dice.randrange(self.cluster.size), self.dice.uniform(0.2, 1.5))

    def reset(self, _, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.cluster.reset_connections(self.dice.randrange(self.cluster.size))
            time.sleep(self.dice.uniform(0.1, 0.8))

    def slow_link(self, turn, seconds):
        """Every client's link is slower than the records that it has to read, or even to send. Members must keep their places."""
        names, members = self.clients.running(), self.member_ids()
        with self.disturbing():
            for name in names:
                self.cluster.throttle(name, [256, 1000, 2000][turn % 3])
            time.sleep(2 * seconds)
            for name in names:
                self.cluster.throttle(name, None)
        self.complaints += [f"A member of {group} was expelled on a slow link." for group, _ in members - self.member_ids()]

    def member_ids(self):
        return {(group, member["id"]) for group in GROUPS
                for member in self.cluster.http(0, "GET", f"/v1/groups/{group}").get("members", ())}

    def member(self, _, seconds):
        action = self.dice.choice([self.freeze_member, self.kill_member, self.cut_member, self.leave])
        action(self.dice.randrange(len(GROUPS)), seconds)

    def freeze_member(self, turn, seconds):
        with self.silencing(turn) as name:
            self.clients.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(max(seconds, 16))
            self.clients.processes[name].send_signal(signal.SIGCONT)

    def cut_member(self, turn, seconds):
        """It runs on, with more records in hand than it can handle before another member has its keys."""
        with self.silencing(turn, crawl=True) as name:
            self.cluster.cut_client(name)
            time.sleep(max(seconds, 25))
            self.cluster.heal()

    def kill_member(self, turn, seconds):
        with self.silencing(turn) as name:
            self.clients.processes[name].kill()
            time.sleep(max(seconds, 14))
        self.add_member(name)

    def leave(self, turn, _):
        name = self.dice.choice(self.members(turn))
        self.add_member(name)
        self.dismiss(name)

    def slow_members(self, turn, _):
        """A third member joins while the others take longer than a session to finish what they have."""
        names = self.members(turn)
        for name in names:
            self.clients.slow_down(name, 25, 15 if self.clients.roles[name].endswith("member") else 0.5)
        time.sleep(1)
        self.clients.await_work([self.add_member(names[0])])
        time.sleep(25)
        self.dismiss(names[0])

    def members(self, turn):
        groups = [group for group in GROUPS if self.clients.running(group)]
        return self.clients.running(groups[turn % len(groups)])

    def add_member(self, like):
        name = f"{like.partition('-')[0]}-{len(self.clients.roles) + 1}"
        self.clients.launch(name, self.clients.roles[like])
        return name

    def dismiss(self, name):
        self.clients.processes[name].stdin.close()
        self.clients.processes[name].wait(120)

    @contextlib.contextmanager
    def silencing(self, turn, crawl=False):
        name = self.dice.choice(self.members(turn))
        if crawl:
            self.clients.slow_down(name, 25, 2)
            time.sleep(1.5)
        self.facts.silenced.append((name, time.monotonic()))
        with self.disturbing(name):
            yield name

    @contextlib.contextmanager
    def disturbing(self, *names):
        """Marks a time in which those members, or else all, may lose their keys with records in hand."""
        began = time.monotonic()
        yield
        for name in names or self.clients.roles:
            self.facts.disturbed.setdefault(name, []).append((began, time.monotonic()))
