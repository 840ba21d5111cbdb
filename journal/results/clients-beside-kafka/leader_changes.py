"""Producers without idempotence while their leader fails and returns (bugs 166, 222, 223 and 78).

    leader_changes.py keel|kafka CHECKOUT PORT TERM|STOP SECONDS

The leader gets that signal, and is back after so many seconds. Each producer sends 100 records a second under one key,
and all share a client id. They begin before the fault, during it, or 30 s after it.
"""

import signal
import sys
import threading
import time

import confluent_kafka
from kafka import KafkaProducer  # type: ignore[attr-defined]  # Keel's own folder has that name.

import clusters

TOPIC = "arrivals"
KINDS = [("librdkafka", 0), ("librdkafka", 1), ("kafka-python", 0), ("kafka-python", 1)]


class Feed(threading.Thread):
    def __init__(self, brokers: str, began: str, library: str, acks: int, stop: threading.Event) -> None:
        super().__init__(name=f"{began}/{library}/acks={acks}", daemon=True)
        self.brokers, self.library, self.acks, self.stop = brokers, library, acks, stop
        self.sent = 0
        self.acknowledged: set[int] = set()
        self.start()

    def run(self) -> None:
        if self.library == "librdkafka":
            settings = {"bootstrap.servers": self.brokers, "client.id": "feed", "acks": self.acks, "retries": 0}
            producer = confluent_kafka.Producer(settings, log_level=0)
        else:
            producer = KafkaProducer(bootstrap_servers=self.brokers, client_id="feed", acks=self.acks)
        while not self.stop.wait(0.01):
            n, key, value = self.sent, self.name.encode(), f"{self.name}:{self.sent}".encode()
            if self.library == "librdkafka":
                producer.produce(TOPIC, value, key, on_delivery=lambda error, _, n=n: self.answered(n, error))
                producer.poll(0)
            else:
                producer.send(TOPIC, value, key).add_callback(lambda _, n=n: self.acknowledged.add(n))
            self.sent += 1
        producer.flush(60)

    def answered(self, n: int, error: object) -> None:
        if error is None:
            self.acknowledged.add(n)

    def report(self, values: list[str]) -> str:
        stored = [int(value.split(":")[1]) for value in values if value.startswith(self.name + ":")]
        overtaken = sum(later < earlier for earlier, later in zip(stored, stored[1:]))
        return (
            f"{self.name:28} sent {self.sent:5}, not stored {self.sent - len(set(stored)):4}"
            f" (unnoticed {len(self.acknowledged - set(stored)):4}), twice {len(stored) - len(set(stored)):3},"
            f" steps back {overtaken}"
        )


def main() -> None:
    fault, seconds = signal.Signals["SIG" + sys.argv[4]], float(sys.argv[5])
    with clusters.from_arguments() as cluster:
        cluster.create(TOPIC)
        stop = threading.Event()
        feeds = [Feed(cluster.brokers, "before", *kind, stop) for kind in KINDS]
        time.sleep(8)
        shown = confluent_kafka.Producer({"bootstrap.servers": cluster.brokers, "client.id": "feed"}).list_topics(TOPIC)
        leader = cluster.ports.index(shown.brokers[shown.topics[TOPIC].partitions[0].leader].port)
        cluster.signal(leader, fault)
        time.sleep(seconds * 0.7)
        other = f"127.0.0.1:{cluster.ports[leader - 1]}"
        feeds += [Feed(other, "during", *kind, stop) for kind in KINDS]
        time.sleep(seconds * 0.3)
        if fault == signal.SIGSTOP:
            cluster.signal(leader, signal.SIGCONT)
        else:
            cluster.restart(leader)
        time.sleep(30)
        feeds += [Feed(cluster.brokers, "after", *kind, stop) for kind in KINDS]
        time.sleep(8)
        stop.set()
        for feed in feeds:
            feed.join()
        values = cluster.read(TOPIC)
        print("\n".join(feed.report(values) for feed in feeds))


if __name__ == "__main__":
    main()
