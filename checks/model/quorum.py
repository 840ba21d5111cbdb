"""The restart rule: a quorum is a majority of admitted tenures, or else every replica of the set."""

from typing import Sequence

# What a replica adds to a decision. EMPTY has not answered, but its disk counts as empty.
SILENT, EMPTY, ANSWERED, COUNTED = range(4)


def is_quorum(tally: Sequence[int], needed: int) -> bool:
    return tally.count(COUNTED) >= needed or (SILENT not in tally and len(tally) - tally.count(EMPTY) >= needed)
