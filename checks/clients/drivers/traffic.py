"""The records that producers send. Driver.java and driver.mjs make the same ones."""

import base64
from typing import Any, NamedTuple

Json = dict[str, Any]


class Record(NamedTuple):
    key: bytes
    value: bytes | None
    headers: list[tuple[str, bytes | None]]
    event_time: int | None

    @property
    def label(self) -> str:
        """Its producer's name and its number."""
        return f"{self.key[2:].partition(b'/')[0].decode()}:{(dict(self.headers)['n'] or b'').decode()[1:]}"

    def to_json(self) -> Json:
        return {**_encoded("key", self.key), **_encoded("value", self.value), "tombstone": self.value is None,
                "headerList": [{"name": name, **_encoded("value", value)} for name, value in self.headers],
                "eventTime": self.event_time}


def expected(label: str) -> Record:
    name, number = label.split(":")[0], int(label.split(":")[1])
    value = f"{label}:".encode() + bytes((number + i) % 256 for i in range(number % 300))
    headers: list[tuple[str, bytes | None]] = [("n", f"é{number}".encode())]
    if number % 3 == 0:
        headers += [("via", b"a"), ("trace", bytes([255, number % 256])), ("via", b""), ("none", None)]
    timed = number % 2 == 0 or "kafka" in name  # Kafka's producers give every record a time.
    return Record(b"\xff\x00" + f"{name}/{number % 23}".encode(), None if number % 7 == 6 else value, headers,
                  1_600_000_000_000 + number * 7919 % 100_000 if timed else None)


def from_json(record: Json) -> Record:
    listed = [(header["name"], _decoded("value", header)) for header in record.get("headerList", ())]
    headers = listed or [(name, text.encode()) for name, text in record["headers"].items()]
    value = None if record.get("tombstone") else _decoded("value", record)
    return Record(_decoded("key", record) or b"", value, headers, record.get("eventTime"))


def _encoded(field: str, content: bytes | None) -> Json:
    return {} if content is None else {f"{field}Base64": base64.b64encode(content).decode()}


def _decoded(field: str, holder: Json) -> bytes | None:
    if f"{field}Base64" in holder:
        return base64.b64decode(holder[f"{field}Base64"])
    return holder[field].encode() if field in holder else None
