"""A broker that knows only keys, values and text headers. The lab's ClientScenariosIT runs these."""

import unittest
from concurrent.futures import ThreadPoolExecutor

import grpc

import keel
from keel import keel_pb2


class OldBroker(grpc.GenericRpcHandler):
    def __init__(self):
        self.stored = []
        self.upgraded = False

    def service(self, details):
        method = details.method.rpartition("/")[2]
        return grpc.stream_stream_rpc_method_handler(
            lambda requests, call: (self._answer(method, each).SerializeToString() for each in requests)
        )

    def _answer(self, method, request):
        if method == "Produce":
            records = keel_pb2.ProduceRequest.FromString(request).records
            self.stored += [keel_pb2.Record(key=r.key, value=r.value, headers=dict(r.headers)) for r in records]
            return keel_pb2.ProduceResponse(ids=["id"] * len(records))
        if method == "Read":
            return keel_pb2.Page(records=self.stored)
        if method == "DescribeGroup":
            return keel_pb2.Group(topics=["t"], lag_records=9)
        return keel_pb2.Topic(id="1", whole_records=self.upgraded)


class OldBrokersTest(unittest.TestCase):
    def setUp(self):
        self.broker = OldBroker()
        server = grpc.server(ThreadPoolExecutor(4), [self.broker])
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        self.addCleanup(server.stop, None)
        self.client = keel.Client(f"127.0.0.1:{port}")
        self.addCleanup(self.client.close)
        self.producer = self.client.producer("t")

    def test_text_headers_are_kept_and_what_would_be_dropped_is_refused(self):
        send = self.producer.send
        send("first", "v", {"port": "Tromsø"})
        refused = [send("k", None), send("k", "v", event_time=0)]
        refused += [send("k", "v", headers) for headers in ({"a": b"\xf7"}, {"a": None}, [("a", "1"), ("a", "2")])]
        send("last", "v")

        self.assertRaisesRegex(keel.KeelError, "too old", self.producer.flush)
        self.assertEqual({(f.exception().code, f.exception().outcome) for f in refused}, {("UNSUPPORTED", "refused")})
        self.assertEqual(
            [(r.key, r.headers, list(r.header_list)) for r in next(self.client.read("t"))],
            [(b"first", {"port": "Tromsø"}, [("port", "Tromsø".encode())]), (b"last", {}, [])],
        )

    def test_a_running_producer_notices_the_upgrade(self):
        self.producer.send("k", "v").result(30)
        self.broker.upgraded = True
        self.assertEqual(self.producer.send("k", None).result(30), "id")

    def test_an_unknown_lag_is_not_given_as_none(self):
        self.assertRaisesRegex(keel.KeelError, "too old", self.client.lag, "billing")


if __name__ == "__main__":
    unittest.main()
