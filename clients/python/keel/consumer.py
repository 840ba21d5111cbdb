import threading
import time
from contextlib import suppress
from functools import partial
from typing import Iterator, NamedTuple

from . import keel_pb2
from .brokers import ConsumeStream
from .errors import KeelError
from .records import Batch
from .times import Seconds, seconds_of

_STALE = ("STALE_TERM", "STALE_GENERATION")
_LOST = ("NOT_OWNER", "UNKNOWN_MEMBER")
_HEARTBEAT_PERIOD = 1
# How long an answered call shows that the session lives, from when it was sent.
_CONFIRMED_FOR = 8
# How long a poll waits when only a commit can let it go on.
_COMMIT_PAUSE = 0.05


class _Moment(NamedTuple):
    """By both clocks, since the monotonic one stands still while the machine is suspended."""

    monotonic: float
    wall: float

    @staticmethod
    def now():
        return _Moment(time.monotonic(), time.time())

    def age(self):
        return max(time.monotonic() - self.monotonic, time.time() - self.wall)


class Consumer:
    """One member of a group, for one thread. Poll or iterate, handle the records, and commit.

    It sends heartbeats, follows the coordinator through failovers, and in a rebalance releases
    keys once their records are committed. It never commits by itself.
    """

    def __init__(self, brokers, join, max_poll_interval: float, skip_expired: bool):
        self._brokers = brokers
        self._stream = ConsumeStream(brokers)
        self._join = join
        self._max_poll_interval = max_poll_interval
        self._skip_expired = skip_expired
        self._membership = brokers.call("Keel.Join", join)
        self._join.again = True
        self._cursor = ""
        self._uncommitted = self._revoking = False
        self._undecided_commit = None
        # The cursor of the first commit that raised since the last that succeeded.
        self._maybe_committed = None
        self._polled = time.monotonic()
        self._confirmed = _Moment(float("-inf"), 0)
        self._token_refused = False
        self._closed = threading.Event()
        threading.Thread(target=self._send_heartbeats, name="keel-heartbeat", daemon=True).start()

    def poll(self, max_records: int = 500, wait: Seconds = 1) -> Batch:
        """Gives records as soon as there are any, or none after `wait` seconds.

        It also gives none, early, when the member must commit before it can go on.
        """
        try:
            return self._poll(max_records, seconds_of("wait", wait))
        finally:
            self._polled = time.monotonic()

    def _poll(self, max_records, wait):
        request = keel_pb2.ConsumeRequest(
            wait_ms=int(1000 * wait), skip_expired=self._skip_expired, header_list_only=True
        )
        self._undecided_commit = None
        while True:
            self._require_open("refused")
            self._polled = time.monotonic() + wait
            if not self._membership:
                self._membership = self._brokers.call("Keel.Join", self._join)
            try:
                began = _Moment.now()
                delivery = self._call(partial(self._stream.fetch, max_records), request)
                # The delivery may have waited for a frozen process, while its keys passed on.
                if delivery.records and not self._is_confirmed(began):
                    self._confirm_or_drop(request.member)
                break
            except KeelError as error:
                if error.code not in _LOST:
                    raise
                if self._uncommitted:
                    time.sleep(_COMMIT_PAUSE)
                    return Batch([], self._cursor)
                self._restart(error)
        self._cursor, self._revoking = delivery.cursor, delivery.revoking
        self._uncommitted |= bool(delivery.records)
        if self._revoking and not self._uncommitted:
            self.commit()
        elif self._revoking and not delivery.records:
            time.sleep(_COMMIT_PAUSE)
        return Batch(delivery.records, delivery.cursor)

    def commit(self) -> bool:
        """Commits all records polled since the last commit.

        True means that no other member's commit covers them. False means that the member has lost
        its keys, and the records will be delivered again. It raises if it cannot tell, and may
        then be called again.
        """
        if self._undecided_commit:
            raise self._undecided_commit
        if not self._uncommitted and not self._revoking:
            return True
        try:
            request = keel_pb2.CommitRequest(release=self._revoking)
            self._call(partial(self._brokers.call, "Keel.Commit"), request)
        except KeelError as error:
            if error.code not in _LOST:
                if error.outcome == "unknown" and self._maybe_committed is None:
                    self._maybe_committed = self._cursor
                raise
            had_records = self._uncommitted
            # A refusal speaks only of this cursor.
            earlier = self._maybe_committed not in (None, self._cursor)
            self._restart(error)
            if had_records and (error.outcome == "unknown" or earlier):
                # The cursor is gone, so a retry would find nothing to commit, and succeed.
                self._undecided_commit = KeelError(error.code, "unknown", error.message)
                raise self._undecided_commit from None
            return not had_records
        self._maybe_committed = None
        self._uncommitted = self._revoking = False
        return True

    def close(self) -> None:
        """Leaves the group, so that others get its keys at once. Commit first."""
        membership = None if self._closed.is_set() else self._membership
        self._closed.set()
        self._stream.close()
        if membership:
            with suppress(KeelError):  # The member is expelled soon in any case.
                self._brokers.call("Keel.Leave", membership.member)

    def __iter__(self) -> Iterator[Batch]:
        """Polls until closed. A batch is empty only if earlier records await a commit."""
        if self._uncommitted:
            # Its first commit would also cover a batch whose handling may have raised.
            raise RuntimeError(
                "Earlier records are not committed. Commit them if they were handled, or else"
                " close this consumer and make another, to have them delivered again."
            )
        while not self._closed.is_set():
            batch = self.poll()
            if self._uncommitted:
                yield batch

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def _call(self, send, request):
        request.member.CopyFrom(self._membership.member)
        request.cursor = self._cursor
        resent = False
        while True:
            self._require_open("unknown")
            request.token.CopyFrom(self._membership.token)
            try:
                return send(request)
            except KeelError as error:
                if resent and error.code not in _STALE + _LOST:
                    # A copy that was sent under the earlier token may have taken effect.
                    raise KeelError(error.code, "unknown", error.message) from None
                if error.code not in _STALE:
                    raise
            resent = True
            try:
                self._membership = self._brokers.call("Keel.Heartbeat", request.member)
            except KeelError as error:
                # If the member is gone, only the call itself can say whether a copy took effect.
                if error.code != "UNKNOWN_MEMBER":
                    raise KeelError(error.code, "unknown", error.message) from None

    def _require_open(self, outcome):
        if self._closed.is_set():
            raise KeelError("CLOSED", outcome, "The consumer is closed.")

    def _restart(self, error):
        self._cursor, self._maybe_committed = "", None
        self._uncommitted = self._revoking = False
        if error.code == "UNKNOWN_MEMBER":
            self._membership = None

    def _is_confirmed(self, fetched):
        return max(fetched, self._confirmed).age() < _CONFIRMED_FOR

    def _confirm_or_drop(self, member):
        try:
            self._heartbeat(member)
        except BaseException:
            self._stream.close()  # Or a fetch with no cursor would go on after the delivery.
            raise

    def _heartbeat(self, member):
        sent = _Moment.now()
        self._brokers.call("Keel.Heartbeat", member)
        self._confirmed = max(self._confirmed, sent)

    def _send_heartbeats(self):
        awaited = None
        while not self._closed.wait(_HEARTBEAT_PERIOD) and not self._token_refused:
            membership = self._membership
            if not membership or time.monotonic() - self._polled >= self._max_poll_interval:
                continue
            if awaited and awaited.is_alive():
                # On a slow link, an answer can wait behind a delivery for longer than a session.
                self._brokers.notify("Keel.Heartbeat", membership.member)
            else:
                beat = partial(self._try_heartbeat, membership.member)
                awaited = threading.Thread(target=beat, name="keel-heartbeat", daemon=True)
                awaited.start()

    def _try_heartbeat(self, member):
        try:
            self._heartbeat(member)
        except KeelError as error:  # The next poll or commit meets any lasting failure.
            self._token_refused = error.code == "UNAUTHENTICATED"
