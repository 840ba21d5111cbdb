"""Three brokers of Keel or of Kafka on loopback, with their defaults.

    clusters.py keel|kafka CHECKOUT PORT COMMAND...

runs the command with the brokers' addresses in BROKERS, and the topics t0 to t3. CHECKOUT is built, with its lab.
With ONE_LEADER set, one of Kafka's brokers leads all the topics.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from confluent_kafka.admin import AdminClient, NewTopic

JAVA = os.environ["JAVA_HOME"] + "/bin/java"


class Cluster:
    def __init__(self, system: str, checkout: Path, port: int, folder: Path) -> None:
        self.system, self.port, self.folder = system, port, folder
        self.keel = str(checkout / "bin/keel")
        self.java = [JAVA, "-Xmx512m", "-XX:+UseSerialGC", "-cp", f"{checkout}/lab/target/lib/*"]
        self.ports = [port + 101 + 2 * i for i in range(3)]
        self.brokers = ",".join(f"127.0.0.1:{each}" for each in self.ports)
        self.commands: list[list[str]] = []
        self.pids = [0, 0, 0]
        self.children: list[subprocess.Popen[bytes]] = []

    def spawn(self, command: list[str]) -> int:
        with open(self.folder / "log", "ab") as log:
            self.children.append(subprocess.Popen(command, stdout=log, stderr=log))
        return self.children[-1].pid

    def start_keel(self) -> None:
        self.spawn([self.keel, "dev", "--port", str(self.port), "--dir", str(self.folder)])
        while not (self.folder / "cluster.json").exists():
            time.sleep(0.2)
        brokers = json.loads((self.folder / "cluster.json").read_text())["brokers"]
        self.commands, self.pids = [each["command"] for each in brokers], [each["pid"] for each in brokers]

    def start_kafka(self) -> None:
        voters = ",".join(f"{i}@127.0.0.1:{self.port + i}" for i in range(3))
        for i in range(3):
            settings = self.folder / f"{i}.properties"
            # A leader returns to its first broker after 10 s, and not after five minutes.
            settings.write_text(f"""node.id={i}
                process.roles=broker,controller
                log.dirs={self.folder}/{i}
                controller.quorum.voters={voters}
                controller.listener.names=CONTROLLER
                listeners=PLAINTEXT://127.0.0.1:{self.ports[i]},CONTROLLER://127.0.0.1:{self.port + i}
                leader.imbalance.check.interval.seconds=10
                min.insync.replicas=2""")
            tool = ["kafka.tools.StorageTool", "format", "--cluster-id=a2VlbC1sYWItY29udGVuZA", f"--config={settings}"]
            subprocess.run(self.java + tool, check=True, capture_output=True)
            self.commands.append([*self.java, "kafka.Kafka", str(settings)])
            self.restart(i)

    def restart(self, broker: int) -> None:
        self.pids[broker] = self.spawn(self.commands[broker])

    def signal(self, broker: int, number: int) -> None:
        os.kill(self.pids[broker], number)

    def create(self, topic: str) -> None:
        if self.system == "keel":
            self.output(self.keel, "topic", "create", topic, "--server", f"127.0.0.1:{self.port}")
        else:
            admin = AdminClient({"bootstrap.servers": self.brokers, "log_level": 0})
            while len(admin.list_topics(timeout=120).brokers) < 3:
                time.sleep(0.5)
            one_leader = "ONE_LEADER" in os.environ
            new = NewTopic(topic, 1, replica_assignment=[[0, 1, 2]]) if one_leader else NewTopic(topic, 1, 3)
            admin.create_topics([new], request_timeout=120, operation_timeout=60)[topic].result()

    def read(self, topic: str) -> list[str]:
        if self.system == "kafka":
            return self.output("kcat", "-b", self.brokers, "-C", "-t", topic, "-e", "-q").split()
        values: list[str] = []
        cursor = "earliest"
        while True:
            url = f"http://127.0.0.1:{self.port + 1}/v1/topics/{topic}/records?max=10000&waitMs=1500&from={cursor}"
            page = json.loads(self.output("curl", "-s", "--noproxy", "*", url))
            if not page["records"]:
                return values
            values += [record["value"] for record in page["records"]]
            cursor = page["cursor"]

    @staticmethod
    def output(*command: str) -> str:
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout


@contextmanager
def from_arguments() -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(sys.argv[1], Path(sys.argv[2]).resolve(), int(sys.argv[3]), Path(folder))
        try:
            cluster.start_keel() if cluster.system == "keel" else cluster.start_kafka()
            yield cluster
        finally:
            for child in cluster.children:
                child.send_signal(signal.SIGTERM if cluster.system == "keel" else signal.SIGKILL)
            for child in cluster.children:
                child.wait()


def main() -> None:
    with from_arguments() as cluster:
        topics = [f"t{i}" for i in range(4)]
        for topic in topics:
            cluster.create(topic)
        acknowledged = cluster.folder / "acknowledged"
        environment = {**os.environ, "BROKERS": cluster.brokers, "ACKNOWLEDGED": str(acknowledged)}
        subprocess.run(sys.argv[4:], env=environment, check=True)
        answers = Counter(acknowledged.read_text().split())
        confirmed = set(answers)
        for topic in topics:
            stored = [value for value in cluster.read(topic) if value in confirmed]
            twice, missing = len(stored) - len(set(stored)), len(confirmed - set(stored))
            print(f"{topic}: of {len(confirmed)} acknowledged, {twice} stored again, {missing} missing")
            copies = Counter(stored)
            doubled = Counter(copies[value] for value, times in answers.items() if times > 1)
            print(f"    sends with several acknowledgments, by their copies: {dict(sorted(doubled.items()))}")


if __name__ == "__main__":
    main()
