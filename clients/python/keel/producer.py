import logging
import threading
import uuid
from collections import deque
from concurrent.futures import Future
from datetime import datetime
from itertools import repeat
from typing import Iterable, Mapping, NamedTuple, Optional, Union

from . import keel_pb2
from .errors import KeelError
from .old_brokers import plain_record
from .pace import Pace
from .times import millis_of

_Value = Optional[Union[str, bytes]]

_DESCRIBE = "Admin.DescribeTopic"
_MAX_RECORD_BYTES = 8 << 20
_BATCH_BYTES = 2 << 20
_BUFFER_BYTES = 32 << 20
# About what a waiting record takes beyond its own bytes.
_OVERHEAD_BYTES = 200


class _Report:
    """The first failure that somebody has yet to be told of."""

    failure = None

    def take(self):
        failure, self.failure = self.failure, None
        return failure


class _ProducerThread(threading.Thread):
    """It runs the futures' callbacks, so it must not wait for a producer."""


class _Pending(NamedTuple):
    record: keel_pb2.NewRecord
    size: int
    future: Future
    sender: _Report


class Producer:
    """Publishes to one topic, from any thread.

    It batches by itself, and retries through the failures of brokers without storing anything
    twice. Records of one key keep the order in which they were sent.
    """

    def __init__(self, brokers, topic: str):
        self._brokers = brokers
        self._head = keel_pb2.ProduceRequest(topic=topic, producer=uuid.uuid4().hex, sequence=0)
        self._whole_records = False
        self._changed = threading.Condition()
        self._queue = deque()
        self._buffered_bytes = 0
        self._sent = self._completed = 0
        self._pace = Pace()
        # A failure is for the thread that sent the record, for each flush that waits for the
        # record, and for the next flush of any thread.
        self._senders = threading.local()
        self._flushes = []
        self._untold = _Report()
        self._closed = False
        _ProducerThread(target=self._run, name="keel-producer", daemon=True).start()

    def send(
        self,
        key: Union[str, bytes],
        value: _Value,
        headers: Union[Mapping[str, _Value], Iterable[tuple[str, _Value]], None] = None,
        event_time: Union[int, datetime, None] = None,
    ) -> Future:
        """Queues a record. It blocks only while the buffer is full, and never in a callback.

        A value of None makes a tombstone. `headers` is a dict, or pairs, whose names may repeat.
        `event_time` is a datetime with its zone, or milliseconds since 1970.

        The future completes once a majority of replicas has flushed the record. It gives the
        record's id, or None if a resend found that an earlier attempt had stored the record.
        """
        if value is None:
            record = keel_pb2.NewRecord(key=_to_bytes(key), tombstone=True)
        else:
            record = keel_pb2.NewRecord(key=_to_bytes(key), value=_to_bytes(value))
        if headers:
            _add_headers(record, headers.items() if hasattr(headers, "items") else headers)
        if event_time is not None:
            record.event_time = millis_of("event_time", event_time)
        size = record.ByteSize() + _OVERHEAD_BYTES
        if size > _MAX_RECORD_BYTES + 1024:
            raise KeelError("TOO_LARGE", "refused", "No cluster takes a record of over 8 MiB.")
        future = Future()
        future.set_running_or_notify_cancel()
        with self._changed:
            if not isinstance(threading.current_thread(), _ProducerThread):
                self._changed.wait_for(lambda: self._buffered_bytes < _BUFFER_BYTES or self._closed)
            if self._closed:
                raise KeelError("CLOSED", "refused", "The producer is closed.")
            self._queue.append(_Pending(record, size, future, self._own_report()))
            self._buffered_bytes += size
            self._sent += 1
            if len(self._queue) == 1:
                self._changed.notify_all()
        return future

    def flush(self) -> None:
        """Waits for all records sent so far.

        It raises if one of those that it waited for has failed, or one that this thread has sent
        since its last flush, or one that no flush has reported yet.
        """
        if isinstance(threading.current_thread(), _ProducerThread):
            raise RuntimeError("A future's callback cannot flush, since it holds up the producer.")
        with self._changed:
            flush = sent, awaited = self._sent, _Report()
            self._flushes.append(flush)
            try:
                self._changed.wait_for(lambda: self._completed >= sent)
            finally:
                self._flushes.remove(flush)
            failures = [report.take() for report in (self._own_report(), awaited, self._untold)]
        if any(failures):
            raise next(filter(None, failures))

    def close(self) -> None:
        """Takes no more records, and flushes."""
        with self._changed:
            self._closed = True
            self._changed.notify_all()
        self.flush()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def _run(self):
        while batch := self._next_batch():
            self._publish(batch)

    def _next_batch(self):
        with self._changed:
            self._changed.wait_for(lambda: self._queue or self._closed)
            return [self._queue.popleft() for _ in range(_count_within(_BATCH_BYTES, self._queue))]

    def _publish(self, batch):
        """An attempt may take only the batch's first part. Each record keeps its number."""
        part, most = [], len(batch)
        # How many of the remaining records an attempt has carried, and so may have stored.
        offered = 0

        def attempt(channel):
            nonlocal part, offered
            if not self._head.topic_id:
                name = keel_pb2.Name(name=self._head.topic)
                topic = self._brokers.call_once(channel, _DESCRIBE, name)
                self._head.topic_id, self._whole_records = topic.id, topic.whole_records
            part = batch[: _count_within(self._pace.limit(_BATCH_BYTES), batch[:most])]
            records = [pending.record for pending in part]
            if not self._whole_records:
                records = list(map(plain_record, records))
            offered = max(offered, len(part))
            request = keel_pb2.ProduceRequest(records=records)
            request.MergeFrom(self._head)
            with self._pace.transfer():
                return self._brokers.call_once(channel, "Keel.Produce", request)

        conflict = False
        id_is_old = bool(self._head.topic_id)
        while batch:
            part, ids, error, offered_before = batch, None, None, offered
            try:
                ids = self._brokers.retry(attempt).ids
            except Exception as thrown:
                error = thrown
            if isinstance(error, KeelError):
                if error.outcome == "refused":
                    offered = offered_before
                if error.code in ("CONFLICT", "UNSUPPORTED"):
                    # The topic may have been made again, or its brokers upgraded.
                    # Only what was never stored may follow it.
                    conflict = True
                    if id_is_old and not offered:
                        self._head.topic_id, id_is_old = "", False
                        continue
                if error.code in ("TOO_LARGE", "UNSUPPORTED") and len(part) > 1:
                    most = len(part) // 2  # This finds the record at fault, and spares the others.
                    continue
                if error.transient:
                    part = batch  # Or each part would take a whole timeout to fail.
                if offered:
                    error = KeelError(error.code, "unknown", error.message)
            # A failed part may have been stored, so its numbers are never used again.
            self._head.sequence += len(part)
            self._complete(part, ids, error)
            batch, offered = batch[len(part) :], max(0, offered - len(part))
            most = min(2 * most, len(batch))
        if conflict:
            self._head.topic_id = ""

    def _complete(self, records, ids, error):
        with self._changed:
            self._buffered_bytes -= sum(pending.size for pending in records)
            self._changed.notify_all()
        for pending, record_id in zip(records, repeat(None) if error else ids):
            try:
                if error:
                    pending.future.set_exception(error)
                else:
                    pending.future.set_result(record_id or None)
            except BaseException:
                # A future logs a callback's Exception, but SystemExit would end this thread.
                logging.getLogger("keel").exception("A callback of a send has failed.")
        with self._changed:
            if error:
                flushes = [report for sent, report in self._flushes if sent > self._completed]
                for report in {self._untold, *flushes, *(pending.sender for pending in records)}:
                    report.failure = report.failure or error
            self._completed += len(records)
            self._changed.notify_all()

    def _own_report(self):
        if not hasattr(self._senders, "report"):
            self._senders.report = _Report()
        return self._senders.report


def _count_within(room, records):
    """How many of the first records fit, and at least one."""
    count = 0
    for pending in records:
        room -= pending.size
        if count and room < 0:
            break
        count += 1
    return count


def _add_headers(record: keel_pb2.NewRecord, pairs: Iterable[tuple[str, _Value]]) -> None:
    add = record.header_list.add
    for pair in pairs:
        if not isinstance(pair, (tuple, list)) or len(pair) != 2 or not isinstance(pair[0], str):
            raise TypeError("A header must be a pair of a name, which is a str, and a value.")
        add(name=pair[0], value=None if pair[1] is None else _to_bytes(pair[1]))


def _to_bytes(data):
    if not isinstance(data, (str, bytes, bytearray, memoryview)):
        raise TypeError(f"A key or a value must be str or bytes, not {type(data).__name__}.")
    return data.encode() if isinstance(data, str) else bytes(data)
