"""A segment of three replicas, which A writes. The vnode is one sound state machine, which raft.py justifies."""

from dataclasses import dataclass
from typing import NamedTuple

from clauses import Clause
from quorum import ANSWERED, COUNTED, SILENT, is_quorum
from search import Result, Steps, explore, put

ZEROS = (0, 0, 0)


class Segment(NamedTuple):
    sent: int = 0
    length: tuple[int, ...] = ZEROS
    fenced: tuple[bool, ...] = (False,) * 3
    admitted: tuple[bool, ...] = (True,) * 3
    asked: int | None = None  # The follower whose admission the writer has asked for.
    heard: tuple[int, ...] = ZEROS
    acked: int = 0
    sealing: bool = False
    tally: tuple[int, ...] = ZEROS
    longest: int = 0
    chosen: int | None = None
    copied: frozenset[int] = frozenset()
    end: int | None = None
    old: int | None = None  # The one disk that goes back, any number of times.


@dataclass(frozen=True)
class SegmentModel:
    records: int
    without: Clause | None = None

    def search(self) -> Result[Segment]:
        return explore(Segment(), self.steps, breach)

    def steps(self, s: Segment) -> Steps[Segment]:
        yield from self.writing(s)
        yield from self.sealing(s)
        yield from restarting(s)

    def writing(self, s: Segment) -> Steps[Segment]:
        writes = s.admitted[0]
        if writes and s.sent < self.records:
            yield ("append",), s._replace(sent=s.sent + 1)
        if writes and sorted(s.heard)[1] > s.acked:  # Two of three, with no wait for the third.
            yield ("acknowledge",), s._replace(acked=sorted(s.heard)[1])
        if s.asked and (not s.sealing or self.without is Clause.NO_ADMISSION_IN_A_SEAL):
            yield ("the vnode admits {}", s.asked), s._replace(admitted=put(s.admitted, s.asked, True), asked=None)
        for r in range(3):
            if not s.fenced[r] and s.length[r] < s.sent:
                flushed = s._replace(length=put(s.length, r, s.length[r] + 1))
                yield ("{} flushes", r), flushed
                if writes and (s.admitted[r] or self.without is Clause.WRITER_COUNTS_ADMITTED):
                    yield ("{} flushes and is counted", r), flushed._replace(
                        heard=put(s.heard, r, max(s.heard[r], flushed.length[r])))
            if writes and not s.admitted[r] and (s.length[r] >= s.heard[r] or self.without is Clause.CATCH_UP_FIRST):
                yield ("the writer asks to admit {}", r), s._replace(asked=r)

    def sealing(self, s: Segment) -> Steps[Segment]:
        if not s.sealing:
            yield ("BeginSeal",), s._replace(sealing=True)
        if s.chosen is None and is_quorum(s.tally, 2):
            yield ("take the longest",), s._replace(chosen=s.longest, tally=ZEROS)
        if s.end is None and len(s.copied) >= 2:
            yield ("FinishSeal",), s._replace(end=s.chosen, copied=frozenset())
        for r in range(3):
            if s.sealing and s.chosen is None and s.tally[r] == SILENT:
                counts = s.admitted[r] or self.without is Clause.SEAL_COUNTS_ADMITTED
                yield ("fence {}", r), s._replace(
                    fenced=put(s.fenced, r, True), longest=max(s.longest, s.length[r]),
                    tally=put(s.tally, r, COUNTED if counts else ANSWERED))
            if s.chosen is not None and s.end is None and max(s.length) >= s.chosen:
                yield ("fill {}", r), s._replace(
                    length=put(s.length, r, max(s.length[r], s.chosen)),
                    fenced=put(s.fenced, r, True), copied=s.copied | {r})


def restarting(s: Segment) -> Steps[Segment]:
    for r in range(3):
        again = s._replace(admitted=put(s.admitted, r, False), asked=None if s.asked == r else s.asked)
        yield ("{} restarts", r), again
        if s.old in (None, r):
            for length in range(s.length[r] + 1):
                for fenced in {False, s.fenced[r]}:
                    yield ("{} is restored", r), again._replace(
                        old=r, length=put(s.length, r, length), fenced=put(s.fenced, r, fenced))


def breach(s: Segment) -> str | None:
    if s.end is not None and s.acked > s.end:
        return "an acknowledged record is beyond the end"
    if max(s.length) < max(s.acked, s.end or 0):
        return "a record is on no disk"
    return None
