"""The restart rule: where Keel must go on by itself, where it must wait, and how an operator ends the wait."""

import json
import shutil
import subprocess
import time
from typing import Any

import history
import rig
from clients import TOPIC, Clients
from disasters import UNCOPIED, Disasters
from drivers import traffic
from faults import Faults

PATIENCE = 45  # Seconds for what must happen with no operator. Keel's own target is 15.


class Restarts(Faults, Disasters):
    """These need three brokers, so that every replica set has the same three."""

    cluster: rig.Cluster
    clients: Clients
    facts: history.Facts
    complaints: list[str]

    def restart_beside_dead(self, turn: int, _: float) -> None:
        """One broker is down. Another is killed, and later rebooted, and must count again each time."""
        cluster, (dead, other) = self.cluster, self.three(turn)[:2]
        with self.disturbing():
            self.cut_power(dead)
            for restart in (self.kill, self.reboot):
                time.sleep(4)
                restart(other, 0)
                self.await_acknowledgment(f"a {restart.__name__} beside a dead broker")
            cluster.launch(dead)
            self.await_clean("restarts beside a dead broker")

    def snapshot(self, turn: int, _: float) -> None:
        """Only a broker that is down has the last records. Keel must wait for it, and lose nothing."""
        with self.disturbing():
            self.restore_beside_dead(*self.three(turn))
            self.cluster.launch(self.three(turn)[0])
            self.await_clean("a restore of one broker")

    def give_up(self, turn: int, _: float) -> None:
        """All lose power, and one is given up. Nothing may be lost."""
        absent, *others = self.three(turn)
        with self.disturbing():
            began = time.monotonic()
            self.cut_power(absent, *others)
            for broker in others:
                self.cluster.launch(broker)
            self.expect_wait(absent, others[0])
            self.end_wait(absent, others[0], began)

    def give_up_records(self, turn: int, _: float) -> None:
        """As `snapshot`, but that broker is given up. It then returns, with the lost records as orphaned tails."""
        absent, restored, behind = self.three(turn)
        with self.disturbing():
            began = time.monotonic() - UNCOPIED
            ended = self.restore_beside_dead(absent, restored, behind)
            self.facts.forfeits.append((began, ended))
            self.facts.resent |= {label for label, (sent, answered) in self.sends().items() if sent < ended < answered}
            self.end_wait(absent, behind, began)
            self.facts.setbacks.append((began, time.monotonic()))

    def three(self, turn: int) -> list[int]:
        assert self.cluster.size == 3, "This fault needs three brokers."
        return [(turn + step) % 3 for step in range(3)]

    def cut_power(self, *brokers: int) -> None:
        for broker in brokers:
            self.cluster.pause(broker)
        for broker in brokers:
            self.cluster.kill(broker)
            self.cluster.lose_memory(broker)

    def restore_beside_dead(self, absent: int, restored: int, behind: int) -> float:
        """Gives the time by which the last answers of the first two had arrived."""
        cluster, copy = self.cluster, self.cluster.data("copy")
        cluster.cut(behind)
        cluster.pause(restored)
        time.sleep(0.1)
        shutil.copytree(cluster.data(restored), copy)
        cluster.resume(restored)
        self.await_acknowledgment("a snapshot")
        time.sleep(4)
        self.cut_power(absent, restored)
        time.sleep(1)
        ended = time.monotonic()
        shutil.rmtree(cluster.data(restored))
        copy.rename(cluster.data(restored))
        cluster.heal()
        cluster.launch(restored)
        self.expect_wait(absent, behind)
        return ended

    def expect_wait(self, absent: int, asked: int) -> None:
        began = time.monotonic()

        def named() -> bool:
            problems = map(json.dumps, self.status(asked).get("problems", ()))
            return any(f"b{absent}" in problem and "give-up" in problem for problem in problems)
        if not rig.wait_until(named, PATIENCE):
            self.complaints.append(f"The status did not say that b{absent} is awaited: {self.status(asked)}")
        for words in ([f"b{absent}"], [f"b{asked}", "--accept-loss"]):
            try:
                self.cluster.keel("cluster", "give-up", *words)
                self.complaints.append(f"keel cluster give-up {' '.join(words)} succeeded.")
            except subprocess.CalledProcessError:
                time.sleep(3)
        if self.acknowledged_since(began):
            self.complaints.append(f"Records were acknowledged during the wait for b{absent}.")

    def end_wait(self, absent: int, asked: int, began: float) -> None:
        """The disk is given up. When it starts again, it must show every acknowledged record that the topic lacks."""
        cluster = self.cluster
        self.facts.owed |= {label for label, (_, answered) in self.sends().items() if began < answered < float("inf")}
        self.facts.remedied.setdefault(TOPIC, time.monotonic())
        self.insist("cluster", "give-up", f"b{absent}", "--accept-loss")
        self.await_acknowledgment("cluster give-up")
        time.sleep(8)
        cluster.launch(absent)

        def rejoined() -> bool:
            if names := [tail["name"] for tail in self.status(asked).get("orphanedTails", ())]:
                lines = cluster.keel("orphans", "export", "--json", *names).split("\n")[:-1]
                self.facts.exported += [traffic.from_json(json.loads(line)) for line in lines]
                self.insist("orphans", "discard", *names)
            return cluster.ready(absent)
        rig.wait_until(rejoined, 2 * PATIENCE)
        self.await_clean("cluster give-up")

    def status(self, broker: int) -> dict[str, Any]:
        time.sleep(0.5)
        try:
            return self.cluster.http(broker, "GET", "/v1/cluster")
        except OSError:
            return {}

    def acknowledged_since(self, moment: float) -> set[str]:
        """The labels of those that were also sent since then."""
        return {label for label, (sent, answered) in self.sends().items() if sent > moment and answered < float("inf")}

    def sends(self) -> dict[str, tuple[float, float]]:
        return history.spans_of_sends(self.clients.histories("producer"))

    def await_acknowledgment(self, after: str) -> None:
        began = time.monotonic()
        while not self.acknowledged_since(began):
            if time.monotonic() > began + PATIENCE:
                self.complaints.append(f"Nothing was acknowledged after {after}.")
                return
            time.sleep(1)
