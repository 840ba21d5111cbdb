from typing import NamedTuple


class Record(NamedTuple):
    """A record that has been read. Its `id` is the same for every reader, for ever."""

    topic: str
    id: str
    timestamp_ms: int
    key: bytes
    value: bytes
    headers: dict[str, str]


class Batch(list[Record]):
    """A list of records, and the `cursor` that points just after them."""

    def __init__(self, messages, cursor: str):
        super().__init__(
            Record(m.topic, m.id, m.timestamp_ms, m.key, m.value, dict(m.headers))
            for m in messages
        )
        self.cursor = cursor
