"""Times and durations, as callers give them."""

from datetime import datetime, timedelta, timezone
from numbers import Real
from typing import Union

Start = Union[str, bytes, int, datetime]
Seconds = Union[float, timedelta]

_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_MILLISECOND = timedelta(milliseconds=1)
# The years 1973 to 5138. Any likely time in seconds or microseconds lies outside.
_PLAUSIBLE_MILLIS = range(10**11, 10**14)


def millis_of(name: str, time: Union[int, datetime]) -> int:
    if isinstance(time, datetime):
        if time.utcoffset() is None:
            # now() and utcnow() give such times alike, and a wrong guess would be hours out.
            raise ValueError(
                f"{name} has no time zone: use datetime.now(timezone.utc), "
                "or .astimezone() for a local time."
            )
        return (time - _EPOCH) // _MILLISECOND
    if isinstance(time, bool) or not hasattr(time, "__index__"):
        raise TypeError(
            f"{name} must be a datetime, or whole milliseconds since 1970, not {time!r}."
        )
    return int(time)


def start_text(start: Start) -> str:
    """A start as the broker takes it. A cursor may have come from a file, or from a database."""
    if start is None:
        return ""
    if isinstance(start, (str, bytes)):
        text = start if isinstance(start, str) else start.decode()
        # An empty start means "earliest", which a blank one must not become.
        return text.strip("\ufeff \t\r\n") or text
    millis = millis_of("start", start)
    if not isinstance(start, datetime) and millis and millis not in _PLAUSIBLE_MILLIS:
        raise ValueError(f"start={start} seems not to be in milliseconds: give those, or a datetime.")
    return (_EPOCH + millis * _MILLISECOND).isoformat(timespec="milliseconds")


def seconds_of(name: str, duration: Seconds) -> float:
    seconds = duration.total_seconds() if isinstance(duration, timedelta) else duration
    if not isinstance(seconds, Real):
        raise TypeError(f"{name} must be a number of seconds or a timedelta, not {duration!r}.")
    if not seconds >= 0:
        raise ValueError(f"{name} must be zero or more, not {duration!r}.")
    return float(seconds)
