import queue
import threading
import time
from typing import NamedTuple

import grpc

_PERIOD = 0.25
# For a health check on the connection that is in use.
_CHECK_TIMEOUT = 0.3
# A broker is given up if it takes this much longer than another to answer a new connection.
_RACE_MARGIN = 0.4
_RACE_TIMEOUT = 3
_RIVALS = 2
_NOT_SERVING = b"\x08\x02"
_NO_ANSWER = (
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.CANCELLED,
)

# A broker answers within 10 s beyond any wait, and allows 30 s for a message's transfer.
_ANSWER_TIMEOUT = 40


class _Wait(NamedTuple):
    broker: int
    since: float
    deadline: float


class Watchdog:
    """Cancels the calls that wait for a broker which is frozen or cut off, or for too long.

    Silence alone may mean a slow link. So a silent broker races others for an answer on a new
    connection, and is given up only if it loses clearly: a slow link slows them all alike.
    """

    def __init__(self, channels, dial, on_better):
        """`dial` opens a new channel to a broker, and `on_better` gets a race's loser and winner."""
        self._channels = channels
        self._dial = dial
        self._on_better = on_better
        self._waits = {}
        self._closed = threading.Event()
        threading.Thread(target=self._run, name="keel-watchdog", daemon=True).start()

    def next(self, broker: int, call, wait: float = 0):
        """Gives the call's next response. The request may have asked the broker to `wait`."""
        now = time.monotonic()
        self._waits[call] = _Wait(broker, now, now + wait + _ANSWER_TIMEOUT)
        try:
            return next(call)
        finally:
            del self._waits[call]

    def close(self):
        self._closed.set()

    def _run(self):
        while not self._closed.wait(_PERIOD):
            now = time.monotonic()
            self._cancel(lambda wait: wait.deadline < now)
            late = {w.broker for w in self._waits.copy().values() if w.since < now - _PERIOD}
            for broker in late if len(self._channels) > 1 else ():
                if not _is_serving(self._channels[broker], _CHECK_TIMEOUT):
                    self._race(broker)

    def _race(self, suspect):
        count = len(self._channels)
        brokers = [(suspect + i) % count for i in range(min(count, 1 + _RIVALS))]
        channels = {broker: self._dial(broker) for broker in brokers}
        try:
            winner = _winner(suspect, channels)
        finally:
            for channel in channels.values():
                channel.close()
        if winner == suspect:
            self._closed.wait(2 * _PERIOD)
        elif winner is not None:
            self._on_better(suspect, winner)
            self._cancel(lambda wait: wait.broker == suspect)

    def _cancel(self, condition):
        for call, wait in self._waits.copy().items():
            if condition(wait):
                call.cancel()


def _winner(suspect, channels):
    """The suspect if it serves in time, or else the first other that does, or else None."""
    answers = queue.SimpleQueue()

    def ask(broker):
        answers.put((broker, _is_serving(channels[broker], _RACE_TIMEOUT)))

    began = time.monotonic()
    for broker in channels:
        threading.Thread(target=ask, args=[broker], name="keel-race", daemon=True).start()
    rival = deadline = None
    suspect_failed = False
    for _ in channels:
        try:
            broker, serving = answers.get(timeout=deadline and max(0, deadline - time.monotonic()))
        except queue.Empty:
            break
        if broker == suspect and serving:
            return suspect
        suspect_failed |= broker == suspect
        if serving and rival is None:
            now = time.monotonic()
            rival, deadline = broker, now + _RACE_MARGIN + 2 * (now - began)
        if suspect_failed and rival is not None:
            break
    return rival


def _is_serving(channel, timeout):
    try:
        check = channel.unary_unary("/grpc.health.v1.Health/Check")
        return check(b"", timeout=timeout) != _NOT_SERVING
    except grpc.RpcError as failure:
        return failure.code() not in _NO_ANSWER
    except ValueError:  # The channel has been closed.
        return False
