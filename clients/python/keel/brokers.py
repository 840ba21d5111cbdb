import queue
import random
import time
from pathlib import Path
from typing import Optional

import grpc

from . import keel_pb2
from .errors import KeelError, from_rpc

# A broker answers within this many seconds.
_ANSWER_TIMEOUT = 10

# Once retries have backed off this far, each waits as long for its connection.
_CONNECT_WAIT = 0.3

_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 32 << 20),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Pings end the calls to a broker that is frozen or cut off, well within a member's session.
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 3000),
    ("grpc.http2.max_pings_without_data", 0),
]


class Brokers:
    """Sends all calls to one broker, and moves to the next when that one fails."""

    def __init__(self, addresses: list[str], timeout: float, tls_ca: Optional[str], metadata):
        self.metadata = metadata
        self._channels = [_open(address, tls_ca) for address in addresses]
        random.shuffle(self._channels)
        self._current = 0
        self._timeout = timeout
        self._closed = False

    def call(self, name: str, request):
        """Gives the one response to a request, for a method such as "Keel.Join"."""

        def attempt(channel):
            response = _start(channel, name, request, _ANSWER_TIMEOUT, self.metadata)
            return list(response)[0]

        return self.retry(attempt)

    def stream(self, name: str, request):
        """Gives the first response of a server stream, and the call, from which the rest come."""

        def attempt(channel):
            call = _start(channel, name, request, None, self.metadata)
            return next(call), call

        return self.retry(attempt)

    def close(self):
        self._closed = True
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
            if self._current == index:
                self._current = (index + 1) % len(self._channels)
            time.sleep(random.uniform(0, pause))
            if pause > _CONNECT_WAIT:
                _await_connection(self._channels[self._current])
            pause = min(2 * pause, 0.5)
        raise KeelError("CLOSED", outcome, "The client is closed.")


class ConsumeStream:
    """Keeps one Consume call open, so that the broker can read ahead."""

    def __init__(self, brokers: Brokers):
        self._brokers = brokers
        self._channel = self._requests = self._call = None

    def fetch(self, request):
        return self._brokers.retry(lambda channel: self._attempt(channel, request))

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
            return next(self._call)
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


def _open(address, tls_ca):
    if not tls_ca:
        return grpc.insecure_channel(address, _CHANNEL_OPTIONS)
    # Given no certificates, gRPC would trust the system's CAs.
    roots = Path(tls_ca).read_bytes()
    if b"BEGIN CERTIFICATE" not in roots:
        raise ValueError(f"The file {tls_ca} does not hold certificates in PEM.")
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(roots), _CHANNEL_OPTIONS)


def _start(channel, name, request, timeout, metadata):
    """On the wire, every kind of call that has one request is a server stream."""
    service, method = name.split(".")
    output = keel_pb2.DESCRIPTOR.services_by_name[service].methods_by_name[method].output_type
    return channel.unary_stream(
        f"/keel.v1.{service}/{method}",
        request_serializer=type(request).SerializeToString,
        response_deserializer=getattr(keel_pb2, output.name).FromString,
    )(request, timeout=timeout, metadata=metadata)
