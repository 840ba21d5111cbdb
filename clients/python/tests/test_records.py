"""Records and settings, against the cluster in KEEL_GRPC. The lab's ClientScenariosIT runs these."""

import os
import pickle
import tempfile
import time
import unittest
import uuid
from datetime import date, datetime, timedelta, timezone
from pathlib import Path
from unittest import mock

import keel
from keel.access import authorization

TOKEN = "keel_1_" + "s" * 43


class RecordsTest(unittest.TestCase):
    def setUp(self):
        self.client = keel.Client(timeout=timedelta(minutes=1))
        self.addCleanup(self.client.close)
        self.topic = f"python-{uuid.uuid4()}"
        self.client.create_topic(self.topic)
        self.producer = self.client.producer(self.topic)

    def read(self, count, batches=None, **options):
        records = []
        for batch in batches or self.client.read(self.topic, **options):
            records += batch
            if len(records) >= count:
                return records

    def test_readers_and_members_get_a_record_as_it_was_sent(self):
        headers = [("hop", b"a"), ("trace", b"\x00\xf7"), ("hop", b"b"), ("null", None), ("", b"")]
        self.producer.send("k", None, headers, event_time=0)
        self.producer.send("k", "", dict.fromkeys("zyxabc", "é"))
        self.producer.send("k", "v", event_time=datetime(1969, 12, 31, tzinfo=timezone.utc))

        for batches in (None, self.client.consumer(self.topic, [self.topic])):
            records = pickle.loads(pickle.dumps(self.read(3, batches)))

            self.assertEqual(
                [(r.value, r.tombstone, r.event_time, list(r.header_list), r.headers) for r in records],
                [
                    (b"", True, 0, headers, {"hop": "b", "": ""}),
                    (b"", False, None, [(name, "é".encode()) for name in "zyxabc"], dict.fromkeys("zyxabc", "é")),
                    (b"v", False, -86_400_000, [], {}),
                ],
            )
            self.assertEqual(len(records[0]), 6)

    def test_a_bad_record_fails_alone_and_says_why(self):
        many = [("h", "")] * 1001
        sends = [("0",), ("x" * (2 << 20),), ("1",), ("many", many), ("2",), ("most", many * 101), ("3",)]
        failures = [sent.exception() for sent in [self.producer.send("k", *rest) for rest in sends]]

        self.assertEqual(failures[::2], [None] * 4)
        for failure, cause in zip(failures[1::2], ["at most 1048576", "1,000 headers", "headers"]):
            self.assertEqual((failure.code, failure.outcome), ("TOO_LARGE", "refused"))
            self.assertIn(cause, failure.message)
        self.assertRaises(keel.KeelError, self.producer.flush)
        self.assertEqual([record.value for record in self.read(4)], [b"0", b"1", b"2", b"3"])

    def test_a_start_may_be_any_unambiguous_time_or_a_saved_cursor(self):
        self.producer.send("k", "before").result()
        cursor = next(batch for batch in self.client.read(self.topic) if batch).cursor
        time.sleep(0.01)
        self.producer.send("k", "after").result()
        millis = self.read(2)[1].timestamp_ms
        moment = datetime.fromtimestamp(0, timezone(timedelta(hours=5.5))) + timedelta(milliseconds=millis)

        for start in (moment, millis, f"\ufeff{cursor}\r\n", cursor.encode()):
            self.assertEqual(self.read(1, start=start)[0].value, b"after")
        member = self.client.consumer(self.topic, [self.topic], start=moment)
        self.assertEqual(self.read(1, member)[0].value, b"after")

    def test_a_doubtful_time_is_refused_with_its_cause(self):
        for start, cause in [
            (datetime.now(), "no time zone"),
            (date.today(), "must be a datetime"),
            (time.time(), "whole milliseconds"),
            (int(time.time()), "not to be in milliseconds"),
            (time.time_ns(), "not to be in milliseconds"),
        ]:
            self.assertRaisesRegex((TypeError, ValueError), cause, self.read, 1, start=start)
        for timeout in ("30s", -1, float("nan")):
            self.assertRaisesRegex((TypeError, ValueError), "timeout must be", keel.Client, timeout=timeout)


class SettingsTest(unittest.TestCase):
    def setUp(self):
        home = tempfile.TemporaryDirectory()
        self.addCleanup(home.cleanup)
        self.file = Path(home.name, "saved")
        environment = mock.patch.dict(os.environ, HOME=home.name)
        environment.start()
        self.addCleanup(environment.stop)

    def test_addresses_are_understood_as_people_list_them(self):
        listed = os.environ["KEEL_GRPC"].split(",")

        for servers in (listed, " ".join(listed), ", ".join(listed) + ",\r\n"):
            with keel.Client(servers) as client:
                self.assertIsInstance(client.topics(), list)

    def test_a_bad_address_is_refused_with_its_source(self):
        for servers in ("localhost", "http://localhost:1", '"localhost:1"', "localhost:75000", "::1:1", " , "):
            os.environ["KEEL_GRPC"] = servers
            self.assertRaisesRegex(ValueError, "KEEL_GRPC .* HOST:PORT", keel.Client)
        self.assertRaisesRegex(ValueError, "servers names no broker", keel.Client, [])

    def test_a_token_file_is_understood_as_editors_save_it(self):
        os.environ["KEEL_TOKEN_FILE"] = "~/saved"
        for text in (TOKEN, f"\ufeff{TOKEN}\r\n", f"\r\n  {TOKEN} \r\nother\r\n"):
            self.file.write_bytes(text.encode())
            self.assertEqual(authorization(None), (("authorization", f"Bearer {TOKEN}"),))

    def test_a_bad_file_is_refused_with_its_source_and_cause_and_no_secret(self):
        damaged = b"-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"
        for variable, name, contents, cause in [
            ("KEEL_TOKEN_FILE", "~/saved", TOKEN.encode("utf-16"), "UTF-16"),
            ("KEEL_TOKEN_FILE", "~/saved", f'"{TOKEN}"'.encode(), "no quotes"),
            ("KEEL_TOKEN_FILE", "~/saved", b"", "does not hold an access token"),
            ("KEEL_TOKEN_FILE", TOKEN, b"", "not its contents"),
            ("KEEL_TLS_CA", "~/absent", b"", "No such file"),
            ("KEEL_TLS_CA", "~/saved", damaged.decode().encode("utf-16"), "UTF-16"),
            ("KEEL_TLS_CA", "~/saved", damaged, "damaged"),
            ("KEEL_TLS_CA", "~/saved", b"", "PEM"),
        ]:
            self.file.write_bytes(contents)
            with mock.patch.dict(os.environ, {variable: name}):
                with self.assertRaisesRegex((ValueError, OSError), f"{variable}.*{cause}") as raised:
                    keel.Client()
            self.assertNotIn(TOKEN, str(raised.exception))


if __name__ == "__main__":
    unittest.main()
