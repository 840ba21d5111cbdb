"""Lets the lab's scenarios drive this client: a call on each line of input, and its answer."""

import json
import sys

import keel


def describe(batch):
    records = [[r.id, r.timestamp_ms, r.key.decode(), r.value.decode(), r.headers] for r in batch]
    return {"records": records, "cursor": batch.cursor}


def failure(error):
    return {"code": error.code, "outcome": error.outcome, "message": error.message}


class Driver:
    def __init__(self, client):
        self.client = client
        self.producers = {}

    def create(self, topic):
        self.client.create_topic(topic, min_ranges=3)

    def send(self, topic, records):
        if topic not in self.producers:
            self.producers[topic] = self.client.producer(topic)
        futures = [self.producers[topic].send(*record) for record in records]
        return [failure(f.exception()) if f.exception() else f.result() for f in futures]

    def join(self, group, topic, max_poll_ms):
        self.consumer = self.client.consumer(group, [topic], max_poll_interval=max_poll_ms / 1000)

    def poll(self):
        return describe(self.consumer.poll(100, 0.2))

    def commit(self):
        return self.consumer.commit()

    def leave(self):
        self.consumer.close()

    def open(self, topic, start):
        self.reader = self.client.read(topic, start)

    def read(self):
        return describe(next(self.reader))


driver = Driver(keel.Client())
for line in sys.stdin:
    name, *arguments = json.loads(line)
    try:
        answer = {"ok": getattr(driver, name)(*arguments)}
    except keel.KeelError as error:
        answer = failure(error)
    print(json.dumps(answer), flush=True)
