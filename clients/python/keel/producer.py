import threading
import uuid
from collections import deque
from concurrent.futures import Future
from typing import NamedTuple, Optional, Union

from . import keel_pb2
from .errors import KeelError

_MAX_RECORD_BYTES = 8 << 20
_BATCH_BYTES = 2 << 20
_BUFFER_BYTES = 32 << 20
# About what a waiting record takes beyond its own bytes.
_OVERHEAD_BYTES = 200


class _Pending(NamedTuple):
    record: keel_pb2.NewRecord
    size: int
    future: Future


class Producer:
    """Publishes to one topic, from any thread.

    It batches by itself, and retries through the failures of brokers without storing anything
    twice. Records of one key keep the order in which they were sent.
    """

    def __init__(self, brokers, topic: str):
        self._brokers = brokers
        self._head = keel_pb2.ProduceRequest(topic=topic, producer=uuid.uuid4().hex, sequence=0)
        self._changed = threading.Condition()
        self._queue = deque()
        self._buffered_bytes = 0
        self._sent = self._completed = 0
        self._failure = None
        self._closed = False
        threading.Thread(target=self._run, name="keel-producer", daemon=True).start()

    def send(
        self,
        key: Union[str, bytes],
        value: Union[str, bytes],
        headers: Optional[dict[str, str]] = None,
    ) -> Future:
        """Queues a record. It blocks only while the buffer is full.

        The future completes once a majority of replicas has flushed the record. It gives the
        record's id, or None if a resend found that an earlier attempt had stored the record.
        """
        record = keel_pb2.NewRecord(key=_to_bytes(key), value=_to_bytes(value), headers=headers)
        size = record.ByteSize() + _OVERHEAD_BYTES
        if size > _MAX_RECORD_BYTES + 1024:
            raise KeelError("TOO_LARGE", "refused", "No cluster takes a record of over 8 MiB.")
        future = Future()
        future.set_running_or_notify_cancel()
        with self._changed:
            self._changed.wait_for(lambda: self._buffered_bytes < _BUFFER_BYTES)
            if self._closed:
                raise KeelError("CLOSED", "refused", "The producer is closed.")
            self._queue.append(_Pending(record, size, future))
            self._buffered_bytes += size
            self._sent += 1
            if len(self._queue) == 1:
                self._changed.notify_all()
        return future

    def flush(self) -> None:
        """Waits for all records sent so far, and raises the first failure since the last flush."""
        with self._changed:
            sent = self._sent
            self._changed.wait_for(lambda: self._completed >= sent)
            failure, self._failure = self._failure, None
        if failure:
            raise failure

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
            with self._changed:
                self._buffered_bytes -= sum(pending.size for pending in batch)
                self._completed += len(batch)
                self._changed.notify_all()

    def _next_batch(self):
        with self._changed:
            self._changed.wait_for(lambda: self._queue or self._closed)
            batch, size = [], 0
            while self._queue and (not batch or size + self._queue[0].size <= _BATCH_BYTES):
                batch.append(self._queue.popleft())
                size += batch[-1].size
            return batch

    def _publish(self, batch):
        request = keel_pb2.ProduceRequest(records=[pending.record for pending in batch])
        request.MergeFrom(self._head)
        # A failed batch may have been stored, so its numbers are never used again.
        self._head.sequence += len(batch)
        try:
            ids = self._brokers.call("Keel.Produce", request).ids
        except Exception as error:
            if len(batch) > 1 and getattr(error, "code", None) == "TOO_LARGE":
                # Nothing was stored. Halving finds the record at fault, and spares the others.
                self._publish(batch[: len(batch) // 2])
                self._publish(batch[len(batch) // 2 :])
                return
            with self._changed:
                self._failure = self._failure or error
            for pending in batch:
                pending.future.set_exception(error)
        else:
            for pending, record_id in zip(batch, ids):
                pending.future.set_result(record_id or None)


def _to_bytes(data):
    if not isinstance(data, (str, bytes, bytearray, memoryview)):
        raise TypeError(f"A key or a value must be str or bytes, not {type(data).__name__}.")
    return data.encode() if isinstance(data, str) else bytes(data)
