"""What the cluster says of a group's lag and of a topic's size."""

from dataclasses import dataclass


@dataclass(frozen=True)
class TopicLag:
    """A group's lag in one topic: its uncommitted `records`, and the age of the oldest in `ms`.

    `members` counts those that read the topic now. If the group is `stopped`, they fail with
    CURSOR_EXPIRED or POSSIBLE_GAP until they skip. The figures are exact unless `estimated`.
    """

    topic: str
    members: int
    records: int
    ms: int
    estimated: bool
    stopped: bool


@dataclass(frozen=True)
class TopicSize:
    """One copy of a topic's records, as stored. It is `estimated` if a writer did not answer."""

    bytes: int
    estimated: bool
