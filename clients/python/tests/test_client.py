"""What only this client has, and answers that a real cluster gives too rarely to be tested on one.

The lab's ClientScenariosIT runs these.
"""

import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import grpc

import keel
from keel import keel_pb2


class ScriptedBroker(grpc.GenericRpcHandler):
    """Delivers one record for each poll, and fails the commits with the given errors, in order."""

    def __init__(self, commit_errors):
        self.commit_errors = list(commit_errors)
        self.joins = self.heartbeats = 0
        self.may_produce = threading.Event()

    def service(self, details):
        method = details.method.rpartition("/")[2]
        return grpc.stream_stream_rpc_method_handler(
            lambda requests, call: (self._answer(method, each, call) for each in requests)
        )

    def _answer(self, method, request, call):
        if method == "Join":
            self.last_join = keel_pb2.JoinRequest.FromString(request)
        self.joins += method == "Join"
        self.heartbeats += method == "Heartbeat"
        if method == "Produce":
            self.may_produce.wait()
            return keel_pb2.ProduceResponse(ids=["id"]).SerializeToString()
        if method == "Commit" and self.commit_errors:
            code, outcome = self.commit_errors.pop(0).split()
            call.set_trailing_metadata([("keel-code", code), ("keel-outcome", outcome)])
            call.abort(grpc.StatusCode.ABORTED, code)
        if method == "DescribeGroup":
            lag = keel_pb2.TopicLag(topic="t", members=1, records=9, ms=6, estimated=True)
            return keel_pb2.Group(topic_lags=[lag]).SerializeToString()
        if method == "MeasureTopic":
            return keel_pb2.TopicSize(bytes=7, estimated=True).SerializeToString()
        if method == "Consume":
            return keel_pb2.Delivery(records=[{}], cursor="after").SerializeToString()
        return b""


class ClientTest(unittest.TestCase):
    def connect(self, *commit_errors):
        self.broker = ScriptedBroker(commit_errors)
        server = grpc.server(ThreadPoolExecutor(4), [self.broker])
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        self.addCleanup(server.stop, None)
        client = keel.Client(f"127.0.0.1:{port}")
        self.addCleanup(client.close)
        return client

    def consumer_with_a_record(self, *commit_errors):
        consumer = self.connect(*commit_errors).consumer("billing", ["arrivals"])
        self.assertEqual(len(consumer.poll()), 1)
        return consumer

    def assert_fails(self, call, expected):
        with self.assertRaises(keel.KeelError) as raised:
            call()
        self.assertEqual(f"{raised.exception.code} {raised.exception.outcome}", expected)

    def test_estimates_are_marked(self):
        client = self.connect()
        self.assertEqual(client.lag("billing"), [keel.TopicLag("t", 1, 9, 6, True, False)])
        self.assertEqual(client.topic_size("t"), keel.TopicSize(7, True))

    def test_a_commit_that_was_sent_once_can_be_refused(self):
        consumer = self.consumer_with_a_record("INVALID_CURSOR refused")
        self.assert_fails(consumer.commit, "INVALID_CURSOR refused")

    def test_a_commits_outcome_stays_unknown_after_a_stale_token(self):
        consumer = self.consumer_with_a_record("STALE_TERM unknown", "INVALID_CURSOR refused")
        self.assert_fails(consumer.commit, "INVALID_CURSOR unknown")

    def test_unless_the_coordinator_says_that_no_copy_took_effect(self):
        consumer = self.consumer_with_a_record("STALE_TERM unknown", "NOT_OWNER refused")
        self.assertIs(consumer.commit(), False)

    def test_a_commit_that_can_never_be_decided_does_not_succeed_when_it_is_retried(self):
        consumer = self.consumer_with_a_record("UNKNOWN_MEMBER unknown")
        self.assert_fails(consumer.commit, "UNKNOWN_MEMBER unknown")
        self.assert_fails(consumer.commit, "UNKNOWN_MEMBER unknown")

        consumer.poll()
        self.assertIs(consumer.commit(), True)

    def test_only_a_later_join_says_that_it_is_one(self):
        consumer = self.consumer_with_a_record("UNKNOWN_MEMBER refused")
        self.assertFalse(self.broker.last_join.again)
        consumer.commit()
        consumer.poll()
        self.assertTrue(self.broker.last_join.again)

    def test_a_second_loop_cannot_commit_the_batch_that_the_first_left(self):
        consumer = self.connect().consumer("billing", ["arrivals"])
        next(iter(consumer))

        with self.assertRaisesRegex(RuntimeError, "not committed"):
            next(iter(consumer))

    def test_a_closed_consumer_does_not_join_again(self):
        consumer = self.consumer_with_a_record("UNKNOWN_MEMBER refused")
        consumer.commit()
        consumer.close()

        self.assert_fails(consumer.poll, "CLOSED refused")
        self.assertEqual(self.broker.joins, 1)

    def test_the_poll_interval_counts_from_the_polls_end_and_not_from_its_wait(self):
        consumer = self.connect().consumer("billing", ["arrivals"], max_poll_interval=0.1)
        consumer.poll(wait=60)
        before = self.broker.heartbeats

        time.sleep(3.5)

        self.assertLessEqual(self.broker.heartbeats, before + 1)

    def test_a_callback_that_exits_does_not_stop_the_producer(self):
        producer = self.connect().producer("arrivals")
        first = producer.send("ship-7", "docked")
        first.add_done_callback(lambda _: sys.exit(1))
        self.broker.may_produce.set()
        first.result(30)

        self.assertEqual(producer.send("ship-7", "sailed").result(30), "id")

    def test_a_key_value_or_header_of_a_wrong_type_is_not_stored(self):
        producer = self.connect().producer("arrivals")
        self.assertRaises(TypeError, producer.send, None, "docked")
        self.assertRaises(TypeError, producer.send, "ship-7", 7)
        self.assertRaises(TypeError, producer.send, "ship-7", "docked", [{"name": "a", "value": "b"}])


if __name__ == "__main__":
    unittest.main()
