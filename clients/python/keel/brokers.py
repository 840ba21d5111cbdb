import queue
import random
import time
from contextlib import suppress

import grpc

from . import keel_pb2
from .errors import KeelError, from_rpc
from .pace import Pace
from .watchdog import Watchdog

DEFAULT_PAGE_RECORDS = 500

# Once retries have backed off this far, each waits as long for its connection.
_CONNECT_WAIT = 0.3
_NOTIFY_TIMEOUT = 5

_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 32 << 20),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.use_local_subchannel_pool", 1),
    # Pings end the calls on a dead connection, well within a member's session.
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 3000),
    ("grpc.http2.max_pings_without_data", 0),
]


class Brokers:
    """Sends all calls to one broker, and moves to the next when that one fails."""

    def __init__(self, addresses: list[str], timeout: float, security, metadata):
        self.metadata = metadata
        addresses = random.sample(addresses, len(addresses))
        self._channels = [_open(address, security) for address in addresses]
        self._watchdog = Watchdog(
            self._channels, lambda broker: _open(addresses[broker], security), self._move
        )
        self._current = 0
        self._timeout = timeout
        self._closed = False

    def call(self, name: str, request):
        """Gives the one response to a request, for a method such as "Keel.Join"."""
        return self.retry(lambda channel: self.call_once(channel, name, request))

    def call_once(self, channel, name: str, request):
        call = self.start(channel, name, request)
        response = self.next(channel, call)
        # A call that is dropped before its status has come is cancelled, which costs a frame.
        with suppress(StopIteration, grpc.RpcError):
            self.next(channel, call)
        return response

    def notify(self, name: str, request):
        """Sends a request once, and ignores what becomes of it."""
        path = "/keel.v1." + name.replace(".", "/")
        with suppress(ValueError):  # The channel has been closed.
            method = self._channels[self._current].unary_unary(path)
            call = method.future(request.SerializeToString(), _NOTIFY_TIMEOUT, self.metadata)
            call.add_done_callback(lambda _: None)  # Or it is cancelled when it is dropped.

    def start(self, channel, name: str, request):
        """On the wire, every kind of call that has one request is a server stream."""
        service, method = name.split(".")
        output = keel_pb2.DESCRIPTOR.services_by_name[service].methods_by_name[method].output_type
        return channel.unary_stream(
            f"/keel.v1.{service}/{method}",
            request_serializer=type(request).SerializeToString,
            response_deserializer=getattr(keel_pb2, output.name).FromString,
        )(request, metadata=self.metadata)

    def next(self, channel, call, wait: float = 0):
        """Gives a call's next response, unless its broker has to be given up."""
        return self._watchdog.next(self._channels.index(channel), call, wait)

    def close(self):
        self._closed = True
        self._watchdog.close()
        for channel in self._channels:
            channel.close()

    def retry(self, attempt):
        """Calls `attempt` with a channel, until it meets no transient failure."""
        deadline = time.monotonic() + self._timeout
        outcome, pause = "refused", 0.01
        while not self._closed:
            index = self._current
            try:
                return attempt(self._channels[index])
            except grpc.RpcError as failure:
                error = from_rpc(failure)
            if not error.transient or time.monotonic() > deadline:
                # These two codes' outcome already speaks of every copy of a commit.
                if outcome == "unknown" and error.code not in ("NOT_OWNER", "UNKNOWN_MEMBER"):
                    error = KeelError(error.code, outcome, error.message)
                raise error
            if error.outcome == "unknown":
                outcome = "unknown"
            self._move(index, (index + 1) % len(self._channels))
            time.sleep(random.uniform(0, pause))
            if pause > _CONNECT_WAIT:
                _await_connection(self._channels[self._current])
            pause = min(2 * pause, 0.5)
        raise KeelError("CLOSED", outcome, "The client is closed.")

    def move_on_from(self, channel):
        index = self._channels.index(channel)
        self._move(index, (index + 1) % len(self._channels))

    def _move(self, failed: int, to: int):
        if self._current == failed:
            self._current = to


class ConsumeStream:
    """Keeps one Consume call open, so that the broker can read ahead."""

    def __init__(self, brokers: Brokers):
        self._brokers = brokers
        self._channel = self._requests = self._call = None
        self._pace = Pace()

    def fetch(self, max_records, request):
        def attempt(channel):
            request.max_records = self._pace.limit(max_records or DEFAULT_PAGE_RECORDS)
            with self._pace.transfer(request.wait_ms / 1000):
                return self._attempt(channel, request)

        return self._brokers.retry(attempt)

    def close(self):
        if self._channel:
            self._channel = None
            self._requests.put(None)
            self._call.cancel()

    def _attempt(self, channel, request):
        if channel is not self._channel:
            self.close()
            self._requests = queue.SimpleQueue()
            self._call = channel.stream_stream(
                "/keel.v1.Keel/Consume", response_deserializer=keel_pb2.Delivery.FromString
            )(iter(self._requests.get, None), metadata=self._brokers.metadata)
            self._channel = channel
        try:
            self._requests.put(request.SerializeToString())
            return self._brokers.next(channel, self._call, request.wait_ms / 1000)
        except BaseException:
            self.close()
            raise


def _await_connection(channel):
    """Other calls on a failed channel end at once, so only this one advances a TLS handshake."""
    try:
        check = channel.unary_unary("/grpc.health.v1.Health/Check")
        check(b"", timeout=_CONNECT_WAIT, wait_for_ready=True)
    except (grpc.RpcError, ValueError):  # The second means that the client has been closed.
        pass


def _open(address, security):
    if security:
        return grpc.secure_channel(address, security, _CHANNEL_OPTIONS)
    return grpc.insecure_channel(address, _CHANNEL_OPTIONS)
