"""Brokers that hang, slow links, and threads that share a producer, on scripted brokers."""

import threading
import time
import unittest
from concurrent.futures import Future, ThreadPoolExecutor
from unittest import mock

import grpc

import keel
from keel import keel_pb2

PATIENCE = 60
ANY_PINGS = [("grpc.http2.max_ping_strikes", 0)]
SERVING, NOT_SERVING = b"\x08\x01", b"\x08\x02"


def fail(call, code, outcome="refused"):
    call.set_trailing_metadata([("keel-code", code), ("keel-outcome", outcome)])
    call.abort(grpc.StatusCode.ABORTED, code)


def hang(request, call):
    ended = threading.Event()
    if call.add_callback(ended.set):
        ended.wait()
    return b""


def store(request, call):
    count = len(keel_pb2.ProduceRequest.FromString(request).records)
    return keel_pb2.ProduceResponse(ids=["id"] * count).SerializeToString()


def one_record(request, call):
    return keel_pb2.Page(records=[{}], cursor="after").SerializeToString()


def in_background(action):
    """Gives a future. Its thread is a daemon, so that a hang fails only its own test."""
    future = Future()

    def run():
        try:
            future.set_result(action())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


class Broker(grpc.GenericRpcHandler):
    """Answers each request by the function that has its method's name."""

    def __init__(self, **methods):
        healthy = {"Check": lambda *_: SERVING, "Produce": store}
        self.methods = {**healthy, "Read": one_record, "Consume": one_record, **methods}

    def service(self, details):
        answer = self.methods.get(details.method.rpartition("/")[2], lambda *_: b"")
        return grpc.stream_stream_rpc_method_handler(
            lambda requests, call: (answer(request, call) for request in requests)
        )


class ScriptedTest(unittest.TestCase):
    def connect(self, *brokers, timeout=60):
        """The client begins with the first broker."""
        addresses = []
        for broker in brokers:
            server = grpc.server(ThreadPoolExecutor(16), [broker], options=ANY_PINGS)
            addresses.append(f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")
            server.start()
            self.addCleanup(server.stop, None)
        with mock.patch("random.sample", lambda all, _: all), mock.patch("random.shuffle"):
            client = keel.Client(",".join(addresses), timeout=timeout)
        self.addCleanup(lambda: in_background(client.close).exception(PATIENCE))
        return client


class FailoverTest(ScriptedTest):
    def test_calls_leave_a_broker_that_answers_only_pings(self):
        for fault, check in ("frozen", hang), ("cut off", lambda *_: NOT_SERVING):
            for role, first_record in {
                "producer": lambda client: client.producer("t").send("k", "v").result(),
                "reader": lambda client: next(client.read("t")),
                "member": lambda client: client.consumer("g", ["t"]).poll(),
            }.items():
                with self.subTest(fault=fault, role=role):
                    stuck = Broker(Check=check, Produce=hang, Read=hang, Consume=hang)
                    client = self.connect(stuck, Broker(), timeout=9)
                    self.assertTrue(in_background(lambda: first_record(client)).result(30))

    def test_a_member_hands_out_nothing_that_came_after_its_session_was_lost(self):
        self.lose_session_by("monotonic")

    def test_nor_if_its_machine_was_suspended_which_stops_the_monotonic_clock(self):
        self.lose_session_by("time")

    def test_a_commit_is_not_false_if_an_earlier_one_may_have_covered_some_of_its_records(self):
        deliveries = (keel_pb2.Delivery(records=[{}], cursor=cursor) for cursor in "12")
        failures = [("UNAVAILABLE", "unknown")]
        broker = Broker(
            Consume=lambda *_: next(deliveries).SerializeToString(),
            Commit=lambda _, call: fail(call, *failures[-1]),
        )
        consumer = self.connect(broker, timeout=1).consumer("g", ["t"])
        consumer.poll()
        self.assertRaises(keel.KeelError, consumer.commit)
        consumer.poll()
        failures.append(("NOT_OWNER", "refused"))

        with self.assertRaises(keel.KeelError) as raised:
            consumer.commit()

        self.assertEqual(raised.exception.code, "NOT_OWNER")
        self.assertEqual(raised.exception.outcome, "unknown")

    def lose_session_by(self, clock_name):
        joins, consumes = [], []

        def consume(request, call):
            consumes.append(request)
            return keel_pb2.Delivery(records=[{"id": str(len(joins))}]).SerializeToString()

        broker = Broker(
            Join=lambda *_: joins.append(1) or b"",
            Heartbeat=lambda _, call: fail(call, "UNKNOWN_MEMBER") if len(joins) == 1 else b"",
            Consume=consume,
        )
        consumer = self.connect(broker).consumer("g", ["t"])
        clock = getattr(time, clock_name)

        with mock.patch(f"time.{clock_name}", lambda: clock() + 11 * bool(consumes)):
            self.assertEqual([record.id for record in consumer.poll()], ["2"])


class SlowLinkTest(ScriptedTest):
    def too_slow(self, call):
        time.sleep(2.5)
        call.abort(grpc.StatusCode.CANCELLED, "The message took too long.")

    def test_a_backlog_is_sent_in_smaller_requests_under_the_same_numbers(self):
        stored, all_sent = {}, threading.Event()

        def produce(request, call):
            all_sent.wait()
            if len(request) > 1_200_000:
                self.too_slow(call)
            parsed = keel_pb2.ProduceRequest.FromString(request)
            stored.update(enumerate((int(r.key) for r in parsed.records), parsed.sequence))
            return store(request, call)

        producer = self.connect(Broker(Produce=produce), timeout=20).producer("t")
        for number in range(30):
            producer.send(str(number), bytes(100_000))
        all_sent.set()
        producer.flush()

        self.assertEqual(stored, {number: number for number in range(30)})

    def test_a_record_that_is_too_large_has_no_other_stored_twice(self):
        stored, sizes, all_sent = {}, [], threading.Event()

        def produce(request, call):
            """The first long request never arrives, and the answer to the next is lost."""
            all_sent.wait()
            parsed = keel_pb2.ProduceRequest.FromString(request)
            keys = [int(record.key) for record in parsed.records]
            if sizes or len(keys) > 17:
                sizes.append(len(keys))
            if len(sizes) != 1:
                if 18 in keys:
                    fail(call, "TOO_LARGE")
                stored.update(enumerate(keys, parsed.sequence))
            return self.too_slow(call) if 0 < len(sizes) <= 2 else store(request, call)

        producer = self.connect(Broker(Produce=produce)).producer("t")
        futures = [producer.send("0", "v")]
        time.sleep(0.2)  # So that the others are likely to make one batch.
        futures += [producer.send(str(number), bytes(50_000)) for number in range(1, 30)]
        all_sent.set()

        self.assertEqual([n for n in range(30) if futures[n].exception(2 * PATIENCE)], [18])
        self.assertEqual(list(stored.values()), [n for n in range(30) if n != 18])

    def test_an_outage_costs_a_batch_one_timeout_however_small_its_requests_are(self):
        requests, all_sent = [], threading.Event()

        def produce(request, call):
            requests.append(request)
            all_sent.wait()
            self.too_slow(call)

        producer = self.connect(Broker(Produce=produce), timeout=0).producer("t")
        futures = [producer.send("ship-7", bytes(100_000)) for _ in range(20)]
        all_sent.set()
        in_background(producer.flush).exception(PATIENCE)
        requests.clear()
        all_sent.clear()
        futures += [producer.send("ship-7", bytes(100_000)) for _ in range(20)]
        all_sent.set()

        self.assertEqual({future.exception(PATIENCE).code for future in futures}, {"UNAVAILABLE"})
        self.assertLessEqual(len(requests), 2)

    def heartbeats_arrive(self, answer):
        arrived = threading.Semaphore(0)
        broker = Broker(Heartbeat=lambda *both: arrived.release() or answer(*both))
        self.connect(broker).consumer("g", ["t"]).poll()
        return all(arrived.acquire(timeout=9) for _ in range(3))

    def test_heartbeats_go_on(self):
        self.assertTrue(self.heartbeats_arrive(lambda *_: b""))

    def test_heartbeats_go_on_while_their_answers_wait_behind_a_delivery(self):
        self.assertTrue(self.heartbeats_arrive(hang))

    def test_a_backlog_is_read_in_smaller_pages(self):
        def pages_of(message):
            def answer(request, call):
                if not 0 < message.FromString(request).max_records < 300:
                    self.too_slow(call)
                return one_record(request, call)

            return answer

        broker = Broker(
            Read=pages_of(keel_pb2.ReadRequest), Consume=pages_of(keel_pb2.ConsumeRequest)
        )
        client = self.connect(broker, timeout=20)

        self.assertTrue(next(client.read("t")))
        self.assertTrue(client.consumer("g", ["t"]).poll())


class SharedProducerTest(ScriptedTest):
    def test_a_threads_flush_raises_though_another_threads_has_raised_already(self):
        producer = self.connect(Broker(Produce=lambda _, call: fail(call, "FORBIDDEN"))).producer("t")
        producer.send("ship-7", "docked").exception()

        self.assertIsInstance(in_background(producer.flush).exception(), keel.KeelError)
        self.assertRaises(keel.KeelError, producer.flush)
        producer.flush()
        in_background(producer.flush).result()

    def test_a_callback_may_send_while_the_buffer_is_full_but_not_flush(self):
        full, in_callback = threading.Event(), Future()
        broker = Broker(Produce=lambda *call: full.wait() and store(*call))
        producer = self.connect(broker).producer("t")

        def send_and_flush(_):
            producer.send("ship-7", "again")
            try:
                producer.flush()
            except RuntimeError as refusal:
                in_callback.set_result(refusal)

        producer.send("ship-7", "docked").add_done_callback(send_and_flush)
        for _ in range(12):
            producer.send("ship-8", bytes(3_000_000))
        full.set()

        self.assertIn("cannot flush", str(in_callback.result(PATIENCE)))
        in_background(producer.flush).result(PATIENCE)


class RemadeTopicTest(ScriptedTest):
    def test_only_a_record_that_was_never_stored_follows_a_topic_that_was_made_again(self):
        stored = []

        def describe(request, call):
            return keel_pb2.Topic(id=str(len(stored))).SerializeToString()

        def store_and_remake(request, call):
            produce = keel_pb2.ProduceRequest.FromString(request)
            if produce.topic_id not in ("", str(len(stored))):
                fail(call, "CONFLICT")
            stored.append(produce.records[0].value)
            if len(stored) == 2:
                fail(call, "UNAVAILABLE", "unknown")
            return store(request, call)

        broker = Broker(DescribeTopic=describe, Produce=store_and_remake)
        producer = self.connect(broker).producer("t")

        producer.send("k", "first").result(PATIENCE)
        error = producer.send("k", "second").exception(PATIENCE)
        producer.send("k", "third").result(PATIENCE)

        self.assertEqual(stored, [b"first", b"second", b"third"])
        self.assertEqual((error.code, error.outcome), ("CONFLICT", "unknown"))


if __name__ == "__main__":
    unittest.main()
