"""Faults that are beyond what Keel rides out, and an operator's remedies for them. The clients keep running."""

import itertools
import shutil
import subprocess
import time

import rig
from clients import TOPIC

LOST_AFTER = 10
UNCOPIED = 2  # Seconds: the most by which a third replica may lag behind the two that acknowledge.


class Disasters:
    """Needs what `Faults` does."""

    def outage(self, _, seconds):
        """Two replicas of a range are down for longer than Kafka's producers retry. Other ranges and topics go on."""
        with self.disturbing():
            for broker in (pair := self.sharing_a_range()):
                self.cluster.kill(broker)
            time.sleep(max(seconds, 35))
            for broker in pair:
                self.cluster.launch(broker)
            self.await_clean("an outage")

    def declared_restore(self, turn: int, seconds: float) -> None:
        before = self.cluster.http(0, "GET", "/v1/cluster")["id"]
        self.restore(turn, seconds, declared_as=f"restore-{len(self.faults)}")
        ids = {self.cluster.http(broker, "GET", "/v1/cluster")["id"] for broker in range(self.cluster.size)}
        if len(ids) != 1 or before in ids:
            self.complaints.append(f"A declared restore changed the cluster's id from {before} to {ids}.")

    def restore(self, _, seconds, declared_as=None):
        """All brokers are stopped and copied, run on, and are then put back."""
        cluster, brokers = self.cluster, range(self.cluster.size)
        with self.disturbing():
            self.stop_all()
            backup = time.monotonic()
            for broker in brokers:
                shutil.copytree(cluster.data(broker), cluster.data(f"copy{broker}"))
                cluster.launch(broker)
            cluster.settle()
            time.sleep(seconds)
            self.stop_all()
            time.sleep(1)  # The last answers reach the clients.
            self.facts.forfeits.append((backup, time.monotonic()))
            for broker in brokers:
                shutil.rmtree(cluster.data(broker))
                cluster.data(f"copy{broker}").rename(cluster.data(broker))
                cluster.lose_memory(broker)
                if declared_as:
                    rig.sh(cluster.checkout / "bin/keel", "restore", "--data", cluster.data(broker), "--name", declared_as)
                cluster.launch(broker)
            self.await_clean("a restore")
            self.facts.setbacks.append((backup, time.monotonic()))
            time.sleep(10)
        for name, role in list(self.clients.roles.items()):
            if role.endswith("reader") and " error INVALID_CURSOR" in self.clients.log(name).read_text():
                self.replace_reader(name, role)

    def replace_reader(self, name, role):
        """It has been told that its cursor was taken back, so another begins afresh."""
        if name not in self.facts.taken_back:
            self.facts.taken_back.add(name)
            self.clients.launch(successor := f"{role}{len(self.clients.roles)}", role)
            self.clients.await_work([successor])
            time.sleep(4)  # Until it has first reached the end, an outage may fail a Java reader's poll (X11).

    def two_disks(self, _, seconds):
        self.lose_for_good(self.sharing_a_range(), seconds, recover=False)

    def lost_vnode(self, turn, seconds):
        """The two share the topic's vnode, or the one that has the most groups."""
        vnodes = self.cluster.http(0, "GET", "/v1/cluster")["vnodes"]
        replicas = max(vnodes, key=lambda vnode: vnode[["topics", "groups"][turn % 2]])["replicas"]
        self.lose_for_good([int(name[1:]) for name in self.dice.sample(replicas, 2)], seconds, recover=True)

    def lose_for_good(self, pair, seconds, recover):
        """The operator recovers the vnodes and revives the topics. Then two empty brokers take the places."""
        cluster = self.cluster
        names = {f"b{broker}" for broker in pair}
        vnodes = cluster.http(0, "GET", "/v1/cluster")["vnodes"]
        of_topics = any(vnode["topics"] and names <= set(vnode["replicas"]) for vnode in vnodes)
        with self.disturbing():
            began = time.monotonic()
            for broker in pair:
                cluster.kill(broker)
                cluster.lose_memory(broker)
                shutil.rmtree(cluster.data(broker))
            self.facts.forfeits.append((began - UNCOPIED, time.monotonic() + 0.5))
            self.facts.losses.append(self.facts.forfeits[-1])
            survivor = next(broker for broker in range(cluster.size) if broker not in pair)
            if cluster.http(survivor, "POST", f"/v1/topics/{TOPIC}/revive", {"acceptLoss": True}).get("revived"):
                self.complaints.append("A topic was revived before its replicas were lost.")
            time.sleep(LOST_AFTER + 3)
            if recover:
                for topic in self.topics if of_topics else ():
                    self.facts.remedied.setdefault(topic, time.monotonic())
                self.insist("cluster", "recover", "vnodes", "--accept-loss")
            for topic in self.topics:
                if cluster.http(survivor, "GET", f"/v1/topics/{topic}").get("offline") or (topic == TOPIC and not recover):
                    self.facts.remedied.setdefault(topic, time.monotonic())
                    self.insist("topic", "revive", topic, "--accept-loss")
            self.facts.setbacks.append((began, time.monotonic()))
            time.sleep(seconds)
            for broker in pair:
                cluster.launch(broker)
            cluster.settle()
            # No disk was rolled back alone, so no tail has acknowledged records. It is discarded so that the run can go on.
            for tail in cluster.http(survivor, "GET", "/v1/cluster")["orphanedTails"] if recover else ():
                self.complaints.append(f"A recovery left an orphaned tail: {tail}")
                self.insist("orphans", "discard", tail["name"])
            self.await_clean("two lost disks")

    def sharing_a_range(self):
        """Two brokers that share a range of the topic, and no vnode. Splits make new ranges until there are such."""
        cluster = self.cluster
        for _ in range(30):
            vnodes = [set(vnode["replicas"]) for vnode in cluster.http(0, "GET", "/v1/cluster")["vnodes"]]
            pairs = [pair for each in cluster.http(0, "GET", f"/v1/topics/{TOPIC}")["ranges"]
                     for pair in itertools.combinations([each["writer"], *each["followers"]], 2)
                     if not any(vnode.issuperset(pair) for vnode in vnodes)]
            if pairs:
                return [int(name[1:]) for name in self.dice.choice(pairs)]
            self.reshape(["split"])
        raise TimeoutError("No two brokers share a range and no vnode: use more brokers, or fewer vnodes.")

    def stop_all(self):
        for process in self.cluster.brokers.values():
            process.terminate()
        for process in self.cluster.brokers.values():
            process.wait()

    def insist(self, *arguments):
        def done():
            try:
                print(self.cluster.keel(*arguments), end="", flush=True)
                return True
            except subprocess.CalledProcessError:
                time.sleep(1)
                return False
        if not rig.wait_until(done, 30):
            self.complaints.append(f"keel {' '.join(arguments)} went on failing.")

    def await_clean(self, after):
        self.cluster.settle()
        try:
            self.cluster.keel("cluster", "status", "--wait", "90s")
        except subprocess.CalledProcessError as failure:
            self.complaints.append(f"The status did not get clean after {after}: {failure.stdout[-600:]}")
