"""Brokers without `Topic.whole_records`, which drop a record's newer fields without a word."""

from contextlib import suppress
from typing import Any

from .errors import KeelError


def plain_record(record: Any) -> Any:
    """A NewRecord in the fields that such a broker knows. It is refused if they cannot hold it."""
    with suppress(UnicodeDecodeError):
        texts = {h.name: h.value.decode() for h in record.header_list if h.HasField("value")}
        if len(texts) == len(record.header_list) and not (record.tombstone or record.HasField("event_time")):
            return type(record)(key=record.key, value=record.value, headers=texts)
    raise too_old_for("tombstones, event times, and binary, null or repeated headers")


def too_old_for(feature: str) -> KeelError:
    return KeelError("UNSUPPORTED", "refused", f"The brokers are too old for {feature}: upgrade them.")
