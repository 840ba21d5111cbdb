import weakref
from contextlib import ExitStack
from typing import Iterator, Optional, Sequence, Union

import grpc

from . import keel_pb2
from .access import File, authorization, trust
from .addresses import addresses_of
from .brokers import DEFAULT_PAGE_RECORDS, Brokers
from .consumer import Consumer
from .descriptions import TopicLag, TopicSize
from .errors import from_rpc
from .old_brokers import too_old_for
from .pace import Pace
from .producer import Producer
from .records import Batch
from .times import Seconds, Start, seconds_of, start_text


class Client:
    """A connection to a cluster, which threads may share.

    `servers` is brokers' gRPC addresses: a list, or "HOST:PORT,...". The default is the variable
    KEEL_GRPC, or else the dev cluster. A call is retried for `timeout` seconds. With `tls_ca`, or
    the variable KEEL_TLS_CA, it uses TLS and trusts only the CAs in that PEM file. `token` is the
    access token. The default is in the file that KEEL_TOKEN_FILE names, or else in KEEL_TOKEN.
    """

    def __init__(
        self,
        servers: Union[str, Sequence[str], None] = None,
        timeout: Seconds = 60,
        tls_ca: Optional[File] = None,
        token: Optional[str] = None,
    ):
        addresses, seconds = addresses_of(servers), seconds_of("timeout", timeout)
        # TLS and the token are off, like the brokers' own: give them when the brokers have them.
        # They gain privacy and rights, at a cost that was not measured in this client
        # (journal/tls.md, journal/access-tokens.md).
        self._brokers = Brokers(addresses, seconds, trust(tls_ca), authorization(token))
        self._opened = weakref.WeakSet()

    def create_topic(self, name: str, **settings: int) -> None:
        """Creates a topic, unless it exists with these settings, such as `retention_ms`."""
        for setting, value in settings.items():
            if isinstance(value, str):
                raise TypeError(f"{setting} must be a whole number, not {value!r}.")
        self._brokers.call("Admin.CreateTopic", keel_pb2.Topic(name=name, **settings))

    def topics(self) -> list[str]:
        return list(self._brokers.call("Admin.ListTopics", keel_pb2.Empty()).names)

    def topic_size(self, topic: str) -> TopicSize:
        size = self._brokers.call("Admin.MeasureTopic", keel_pb2.Name(name=topic))
        return TopicSize(size.bytes, size.estimated)

    def lag(self, group: str) -> list[TopicLag]:
        """Measures a group's lag in each topic that any of its members has ever read."""
        found = self._brokers.call("Admin.DescribeGroup", keel_pb2.Name(name=group))
        if found.topics and not found.topic_lags:
            raise too_old_for("the lag in each topic")
        return [
            TopicLag(lag.topic, lag.members, lag.records, lag.ms, lag.estimated, lag.stopped)
            for lag in found.topic_lags
        ]

    def producer(self, topic: str) -> Producer:
        producer = Producer(self._brokers, topic)
        self._opened.add(producer)
        return producer

    def consumer(
        self,
        group: str,
        topics: list[str],
        start: Start = "earliest",
        max_poll_interval: Seconds = 300,
        skip_expired: bool = False,
    ) -> Consumer:
        """Joins a group. `start` is as in `read`, and counts only for topics new to the group.

        A member that does not poll for `max_poll_interval` seconds loses its keys.
        """
        if isinstance(topics, str):
            raise TypeError("Give a list of topics.")
        join = keel_pb2.JoinRequest(group=group, topics=topics, start=start_text(start))
        interval = seconds_of("max_poll_interval", max_poll_interval)
        consumer = Consumer(self._brokers, join, interval, skip_expired)
        self._opened.add(consumer)
        return consumer

    def read(
        self, topic: str, start: Start = "earliest", skip_expired: bool = False
    ) -> Iterator[Batch]:
        """Reads a topic outside any group, for ever. A quiet second gives an empty batch.

        `start` is "earliest", "latest", a cursor, or a time: a datetime with its zone, milliseconds
        since 1970, or text such as "2027-01-04T15:00:00Z".
        """
        # skip_expired, here and in consumer(), keeps a reader going past deleted or lost records,
        # which is no gain to measure. Off, since it passes over them without a word. Turn it on
        # where fresh records matter more than all of them (journal/clocks-and-the-floor.md).
        request = keel_pb2.ReadRequest(
            topic=topic, start=start_text(start), skip_expired=skip_expired, header_list_only=True
        )
        pace = Pace()

        def next_page(channel, call):
            with pace.transfer():
                return self._brokers.next(channel, call)

        def attempt(channel):
            request.max_records = pace.limit(DEFAULT_PAGE_RECORDS)
            call = self._brokers.start(channel, "Keel.Read", request)
            return channel, call, next_page(channel, call)

        while True:
            channel, call, page = self._brokers.retry(attempt)
            try:
                while True:
                    request.start = page.cursor
                    yield Batch(page.records, page.cursor)
                    if request.max_records != pace.limit(DEFAULT_PAGE_RECORDS):
                        break
                    page = next_page(channel, call)
            except grpc.RpcError as failure:
                error = from_rpc(failure)
                if error.transient:
                    self._brokers.move_on_from(channel)
                elif not (skip_expired and error.code in ("CURSOR_EXPIRED", "POSSIBLE_GAP")):
                    raise error from None
            finally:
                call.cancel()

    def close(self) -> None:
        """Flushes the producers, has the consumers leave, and disconnects."""
        with ExitStack() as closing:
            closing.callback(self._brokers.close)
            for opened in list(self._opened):
                closing.callback(opened.close)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()
