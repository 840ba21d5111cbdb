"""How long producers with their default settings wait when their leader freezes (bug 78).

    frozen_leader.py keel|kafka CHECKOUT PORT
"""

import signal
import time
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen

import confluent_kafka

import clusters

with clusters.from_arguments() as cluster:
    cluster.create("arrivals")
    program = [*cluster.java, str(Path(__file__).with_name("TwoSends.java")), cluster.brokers]
    java = Popen(program, stdin=PIPE, stdout=PIPE, stderr=DEVNULL, text=True)
    assert java.stdin and java.stdout
    leader = cluster.ports.index(int(java.stdout.readline()))
    producer = confluent_kafka.Producer({"bootstrap.servers": cluster.brokers, "client.id": "feed", "log_level": 0})
    producer.produce("arrivals", "docked")
    producer.flush()
    cluster.signal(leader, signal.SIGSTOP)
    try:
        began = time.monotonic()
        java.stdin.close()
        producer.produce("arrivals", "sailed")
        producer.flush()
        print(f"librdkafka waited {time.monotonic() - began:.1f} s, and Java {java.stdout.readline().strip()} s")
    finally:
        cluster.signal(leader, signal.SIGCONT)
