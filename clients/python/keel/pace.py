import time
from contextlib import contextmanager

import grpc

from .errors import is_from_broker

_SMALLEST_SHARE = 1 / 512
_QUICK = 2


class Pace:
    """Sizes a stream's messages to its link.

    A message that is too large for a slow link would fail at every attempt. So one that gets no
    answer makes the next smaller, the more so the longer it took. Quick ones restore the size.
    """

    def __init__(self):
        self._share = 1

    def limit(self, largest: int) -> int:
        return max(min(1, largest), int(largest * self._share))

    @contextmanager
    def transfer(self, wait: float = 0):
        """Times one message. The request may have asked the broker to `wait`."""
        began = time.monotonic()
        try:
            yield
        except grpc.RpcError as failure:
            took = time.monotonic() - began
            if took > _QUICK and not is_from_broker(failure):
                self._share = max(_SMALLEST_SHARE, self._share / took)
            raise
        if time.monotonic() - began < wait + _QUICK:
            self._share = min(1, 2 * self._share)
