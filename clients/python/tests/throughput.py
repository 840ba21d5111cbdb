"""Measures one producer and one group member at once, each in its own process, with records of 256 B.

Its argument is the number of records. bin/client-throughput runs it.
"""

import multiprocessing
import os
import sys
import time

import keel

KEYS = 1000


def produce(topic, count):
    values = [os.urandom(256) for _ in range(KEYS)]
    with keel.Client() as client, client.producer(topic) as producer:
        for i in range(count):
            producer.send(f"ship-{i % KEYS}", values[i % KEYS])
    return time.time()


def consume(client, topic, count):
    with client.consumer(topic, [topic]) as consumer:
        while count > 0:
            records = consumer.poll(10_000)
            if consumer.commit():
                count -= len(records)
    return time.time()


if __name__ == "__main__":
    topic, count = f"throughput-python-{os.getpid()}", int(sys.argv[1])
    with keel.Client() as client, multiprocessing.get_context("spawn").Pool(1) as pool:
        client.create_topic(topic)
        began = time.time()
        producing = pool.apply_async(produce, (topic, count))
        committed = count / (consume(client, topic, count) - began)
        acknowledged = count / (producing.get() - began)
    print(f"acknowledged {acknowledged:.0f} records/s, committed {committed:.0f} records/s")
