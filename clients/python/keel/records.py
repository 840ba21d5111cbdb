from typing import Any, NamedTuple, Optional, Sequence


class _Fields(NamedTuple):
    topic: str
    id: str
    timestamp_ms: int
    key: bytes
    value: bytes
    headers: dict[str, str]


class Record(_Fields):
    """A record that has been read. Its `id` is the same for every reader, for ever.

    `headers` has each name's last value, if that is text. `header_list` has every header, in order.
    A `tombstone` has a null value, and `value` is then empty. `event_time` is the producer's own
    time, in milliseconds since 1970. Those three are attributes, and no part of the tuple.
    """

    header_list: Sequence[tuple[str, Optional[bytes]]] = ()
    tombstone: bool = False
    event_time: Optional[int] = None

    def __repr__(self) -> str:
        further = "".join(f", {name}={value!r}" for name, value in vars(self).items())
        return f"{super().__repr__()[:-1]}{further})"


class Batch(list[Record]):
    """A list of records, and the `cursor` that points just after them."""

    def __init__(self, messages, cursor: str):
        super().__init__(map(_record_of, messages))
        self.cursor = cursor


def _record_of(m: Any) -> Record:
    texts: dict[str, str] = {}
    # The named tuple's own constructor is Python code, and would take as long as the checks below.
    record = tuple.__new__(Record, (m.topic, m.id, m.timestamp_ms, m.key, m.value, texts))
    if listed := m.header_list:
        record.header_list = [(h.name, h.value or (b"" if h.HasField("value") else None)) for h in listed]
        for name, value in record.header_list:
            try:
                texts[name] = value.decode()
            except (AttributeError, UnicodeDecodeError):  # It is null, or binary.
                texts.pop(name, None)
    elif m.headers:  # An old broker does not know `header_list_only`.
        texts.update(m.headers)
        record.header_list = [(name, text.encode()) for name, text in texts.items()]
    if m.tombstone:
        record.tombstone = True
    if m.HasField("event_time"):
        record.event_time = m.event_time
    return record
