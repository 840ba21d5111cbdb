"""What a record holds, in the JSON of HTTP and of the `keel` command."""
import base64
import random
import zlib
from typing import Any

Json = dict[str, Any]


def make(rng: random.Random, key: str, token: str, filler: bytes = b"", whole: bool = True) -> Json:
    """If `whole`, it may have what a line of text cannot: headers, an event time, or a null value."""
    record: Json = {"key": key, "valueBase64": _encoded(token.encode() + b"|" + filler)}
    luck = rng.random() if whole else 1
    if luck < 0.2:
        others = [{"name": rng.choice(["via", "trace", "é"]), **rng.choice([
            {}, {"value": ""}, {"value": f"{token}é"}, {"valueBase64": _encoded(b"\xff" + rng.randbytes(8))}])}
            for _ in range(rng.randint(0, 4))]
        record["headerList"] = [{"name": "token", "value": token}, *others]
        if luck < 0.08 and not filler:
            record.update(valueBase64="", tombstone=True)
    elif luck < 0.3:
        record["headers"] = {"h": token}
    if whole and rng.random() < 0.2:
        record["eventTime"] = rng.choice([0, rng.randrange(1 << 41), rng.randrange(1 << 53)])
    return record


def token_of(record: Json) -> str:
    """Every value begins with a token of its own. A tombstone has it in a header."""
    if record.get("tombstone"):
        return (dict(_headers_of(record)).get("token") or b"").decode("latin-1")
    return (_value_of(record) or b"")[:40].partition(b"|")[0].decode("latin-1")


def size_of(record: Json) -> int:
    headers = sum(len(name.encode()) + len(value or b"") for name, value in _listed(record))
    return len(_value_of(record) or b"") + headers


def digest_as_sent(record: Json) -> int:
    """Stands for all that a reader must get, so that the history need not hold it."""
    last = {header["name"]: header.get("value") for header in record.get("headerList", ())}
    return digest({"headers": {name: text for name, text in last.items() if text is not None}, **record})


def digest(record: Json) -> int:
    texts = sorted(record.get("headers", {}).items())
    fields = record.get("key"), texts, _headers_of(record), record.get("tombstone"), record.get("eventTime")
    return zlib.crc32(repr(fields).encode() + (_value_of(record) or b""))


def _headers_of(record: Json) -> list[tuple[str, bytes | None]]:
    return _listed(record) or [(name, text.encode()) for name, text in record.get("headers", {}).items()]


def _listed(record: Json) -> list[tuple[str, bytes | None]]:
    return [(header["name"], _value_of(header)) for header in record.get("headerList", ())]


def _value_of(holder: Json) -> bytes | None:
    if "valueBase64" in holder:
        return base64.b64decode(holder["valueBase64"])
    return holder["value"].encode() if "value" in holder else None


def _encoded(value: bytes) -> str:
    return base64.b64encode(value).decode()
