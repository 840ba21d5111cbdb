#!/usr/bin/python3
"""Pins the data directories of three brokers of a released build, with what they must hold.

    make.py RELEASED/bin/keel stopped|killed NAME.tar.zst

It needs Linux, zstd and kafka-python. ReleasedDirectoriesIT starts today's build on the result.
"""
import argparse
import base64
import json
import os
import random
import socket
import struct
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from itertools import count
from pathlib import Path
from typing import Any

from kafka.record.default_records import DefaultRecordBatchBuilder  # type: ignore

Json = dict[str, Any]
BROKERS = ["alpha", "beta", "gamma", "removed"]
noise = random.Random(1)


class Cluster:
    def __init__(self, keel: str, home: Path, port: int) -> None:
        self.program, self.home, self.port = keel, home, port
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = {**os.environ, "XDG_CACHE_HOME": str(home / "cache"), "KEEL_SERVER": f"127.0.0.1:{port}"}
        self.keel("token bootstrap bootstrap.token")
        self.secret = self.environment["KEEL_TOKEN"] = (home / "bootstrap.token").read_text().strip()

    def keel(self, arguments: str) -> str:
        return subprocess.check_output(
            [self.program, *arguments.split()], cwd=self.home, env=self.environment, text=True).strip()

    def start(self, name: str) -> None:
        port = self.port + 3 * BROKERS.index(name)
        flags = (f"broker --id {name} --data {name} --listen 127.0.0.1:{port} --kafka 127.0.0.1:{port + 2} "
                 f"--seeds 127.0.0.1:{self.port} --bootstrap-token-file bootstrap.token --log-level warn")
        self.processes[name] = subprocess.Popen([self.program, *flags.split()], cwd=self.home, env=self.environment)

    def stop(self, names: list[str], kill: bool) -> None:
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.kill() if kill else process.terminate()
        for process in processes:
            process.wait()

    def call(self, method: str, path: str, body: Json | None = None) -> Any:
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.port + 1}/v1/{path}", None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.secret}"}, method=method)
        with urllib.request.urlopen(request, timeout=30) as response:
            return json.load(response)

    def read(self, topic: str) -> list[Json]:
        records: list[Json] = []
        page: Json = {"cursor": "earliest"}
        while (page := self.call("GET", f"topics/{topic}/records?waitMs=2000&from={page['cursor']}"))["records"]:
            records += page["records"]
        return records


class Member:
    """Notes which records its commits have covered, and which a commit with no answer may have."""

    def __init__(self, cluster: Cluster, group: str, topic: str) -> None:
        joined = cluster.call("POST", f"groups/{group}/members", {"topics": [topic]})
        self.cluster, self.path = cluster, f"groups/{group}/members/{joined['member']}"
        self.noted: Json = {"name": group, "topic": topic, "committed": [], "undecided": []}

    def consume(self, records: int) -> None:
        beat = self.cluster.call("POST", f"{self.path}/heartbeat", {})
        token = {"term": beat["term"], "generation": beat["generation"]}
        page = self.cluster.call("POST", f"{self.path}/fetch", {**token, "max": records, "waitMs": 2000})
        self.noted["undecided"] = [record["id"] for record in page["records"]]
        self.cluster.call("POST", f"{self.path}/commit", {**token, "cursor": page["cursor"]})
        self.noted["committed"] += self.noted["undecided"]
        self.noted["undecided"] = []


def kafka_text(text: str) -> bytes:
    return struct.pack(">h", len(text)) + text.encode()


def kafka_request(api: int, version: int, body: bytes) -> bytes:
    request = struct.pack(">hhi", api, version, 1) + kafka_text("pinned") + body
    return struct.pack(">i", len(request)) + request


def kafka_produce(producer: int, first: int) -> bytes:
    """Five records. The second has a null value, and the headers are not in the order of their names."""
    builder = DefaultRecordBatchBuilder(2, 0, False, producer, 0, first, 1 << 20)
    for i in range(5):
        builder.append(i, 1_500_000_000_000 + first + i, b"k%d" % (first + i), None if i == 1 else b"v",
                       [("port", "Tromsø".encode()), ("berth", None)])
    batch = builder.build()
    return kafka_request(0, 3, struct.pack(">hhii", -1, -1, 30_000, 1) + kafka_text("from-kafka")
                         + struct.pack(">iii", 1, 0, len(batch)) + batch)


def fill_through_kafka(cluster: Cluster) -> Json:
    """Returns requests to replay: the sign-in, the last two batches, and the one that comes next."""
    password = f"\0pinned\0{cluster.secret}".encode()
    sign_in = [kafka_request(17, 1, kafka_text("PLAIN")),
               kafka_request(36, 0, struct.pack(">i", len(password)) + password)]
    with socket.create_connection(("127.0.0.1", cluster.port + 2)) as connection, connection.makefile("rb") as answers:
        def ask(request: bytes) -> bytes:
            connection.sendall(request)
            return answers.read(struct.unpack(">i", answers.read(4))[0])

        for request in sign_in:
            ask(request)
        _, _, error, producer, epoch = struct.unpack(">iihqh", ask(kafka_request(22, 0, struct.pack(">hi", -1, 0))))
        assert (error, epoch) == (0, 0)
        batches = [kafka_produce(producer, first) for first in range(0, 25, 5)]
        for batch in batches[:-1]:
            assert ask(batch)[-22:-20] == b"\0\0"
    return {name: [base64.b64encode(request).decode() for request in requests]
            for name, requests in {"signIn": sign_in, "batches": batches[-3:]}.items()}


class Scenario:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.expected: Json = {"topics": {}, "cursors": [], "groups": [], "lastRequests": {}, "tokens": {}}

    def publish(self, topic: str, producer: str, records: int, binary_bytes: int = 0) -> None:
        """A record's header `n` is its producer and number. Some tens of records make a compressed batch."""
        last = self.expected["lastRequests"].get(producer)
        first = last["body"]["sequence"] + len(last["body"]["records"]) if last else 0
        body = {"producer": producer, "sequence": first, "records": [
            {"key": f"{producer}-{n % 16}" if n % 16 else "", "headers": {"n": f"{producer}/{n}", "port": "Tromsø"},
             **({"valueBase64": base64.b64encode(noise.randbytes(binary_bytes)).decode()} if binary_bytes
                else {"value": f"ship {n} has arrived at berth {n % 7}, and waits for a crane. " * (n % 4)})}
            for n in range(first, first + records)]}
        self.expected["lastRequests"][producer] = {"topic": topic, "body": body}
        self.cluster.call("POST", f"topics/{topic}/records", body)

    def add_history(self, label: str) -> None:
        for records in [1, 1, 200, 3]:
            self.publish("arrivals", "feed", records)
        self.publish("arrivals", "camera", 2, binary_bytes=100)
        self.publish("archive", "archivist", 40)
        self.cluster.call("POST", "topics/plain/records", {"records": [{"key": "a", "value": label}]})
        page = self.cluster.call("GET", f"topics/arrivals/records?waitMs=2000&max={noise.randrange(50, 200)}")
        self.expected["cursors"].append(
            {"topic": "arrivals", "cursor": page["cursor"], "read": [record["id"] for record in page["records"]]})
        self.consume(f"billing-{label}", "arrivals", commits=3, records=50)

    def consume(self, group: str, topic: str, commits: int, records: int) -> None:
        member = Member(self.cluster, group, topic)
        for _ in range(commits):
            member.consume(records)
        self.cluster.call("DELETE", member.path)
        self.expected["groups"].append(member.noted)

    def build(self) -> None:
        cluster, keel = self.cluster, self.cluster.keel
        for name in ["alpha", "beta", "removed"]:
            cluster.start(name)
        keel("cluster init --vnodes 2 --wait 60s")
        topics: dict[str, Json] = {
            "arrivals": {"segmentBytes": 4096}, "archive": {"minRanges": 4, "retentionBytes": 1 << 30},
            "plain": {}, "ticks": {}, "from-kafka": {}, "empty": {}, "load": {"minRanges": 2, "segmentBytes": 8192}}
        for topic, settings in topics.items():
            cluster.call("PUT", f"topics/{topic}", settings)
        keel("topic create deleted")
        cluster.call("POST", "topics/deleted/records", {"records": [{"key": "a", "value": "gone"}]})
        for name in ["reader", "revoked"]:
            self.expected["tokens"][name] = keel(f"token create {name} --allow consume:topic:arr* --quota 10MiB")

        self.add_history("first")
        for label, command in [("split", "topic split arrivals --key a"), ("quarters", "topic split arrivals --key a"),
                               ("merged", "topic merge arrivals --key a"), ("vnodes", "cluster split-vnode --all")]:
            keel(command)
            keel("cluster status --wait 2m")
            self.add_history(label)
        cluster.start("gamma")
        while len(cluster.call("GET", "cluster")["brokers"]) < 4:
            time.sleep(0.5)
        keel("cluster status --wait 2m")
        keel("cluster remove removed")
        cluster.stop(["removed"], kill=False)
        keel("cluster status --wait 2m")

        # Enough commits for a vnode to take a snapshot of its own accord.
        self.publish("ticks", "clock", 2300)
        self.consume("counter", "ticks", commits=2200, records=1)
        self.publish("archive", "scanner", 1, binary_bytes=20_000)
        keel("token revoke revoked")
        keel("topic delete deleted")
        time.sleep(12)  # All so far reaches sorted files.
        self.add_history("moved")
        self.expected["kafka"] = fill_through_kafka(cluster)
        for topic, settings in topics.items():
            self.expected["topics"][topic] = {"settings": settings, "records": cluster.read(topic)}

    def end_under_load(self, kill: bool) -> None:
        member = Member(self.cluster, "live", "load")
        self.expected["groups"].append(member.noted)

        def work(role: str) -> None:
            with suppress(OSError, HTTPException):
                for _ in count() if kill else range(40):
                    member.consume(10) if role == "member" else self.publish("load", role, 4)

        with ThreadPoolExecutor() as pool:
            workers = [pool.submit(work, role) for role in ["member", "north", "south", "west"]]
            if kill:
                time.sleep(1.5)
                busy = not any(worker.done() for worker in workers)
                self.cluster.stop(BROKERS[:3], kill=True)
                assert busy, "a request failed before the kill"
            for worker in workers:
                worker.result()
        self.cluster.stop(list(self.cluster.processes), kill=False)
        self.expected["endedAtMillis"] = int(time.time() * 1000)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("keel", type=lambda path: str(Path(path).absolute()))
    parser.add_argument("ending", choices=["stopped", "killed"])
    parser.add_argument("archive", type=lambda path: str(Path(path).absolute()))
    parser.add_argument("--port", type=int, default=13980, help="the first of twelve free ports")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as home:
        cluster = Cluster(arguments.keel, Path(home), arguments.port)
        scenario = Scenario(cluster)
        try:
            scenario.build()
            scenario.end_under_load(kill=arguments.ending == "killed")
        finally:
            cluster.stop(list(cluster.processes), kill=True)
        Path(home, "expected.json").write_text(json.dumps(scenario.expected))
        # A broker's reserve is random filler, which it makes again.
        subprocess.check_call(["tar", "--exclude", "reserve", "-I", "zstd -19", "-cf", arguments.archive,
                               "expected.json", "bootstrap.token", *BROKERS[:3]], cwd=home)


if __name__ == "__main__":
    main()
