"""A breadth-first search of every state that a model can reach."""

from collections import deque
from typing import Callable, Collection, Iterator, TypeVar

T = TypeVar("T")

# A sentence, and the replicas that fill its gaps. It is formatted only for a trace.
Label = tuple[str] | tuple[str, int] | tuple[str, int, int]
Steps = Iterator[tuple[Label, T]]
# The states seen, and the shortest trace to a broken one, which is empty if there is none.
Result = tuple[Collection[T], list[str]]


def put(row: tuple[T, ...], i: int, value: T) -> tuple[T, ...]:
    return row[:i] + (value,) + row[i + 1:]


def explore(start: T, steps: Callable[[T], Steps[T]], breach: Callable[[T], str | None]) -> Result[T]:
    came_from, queue = {start: start}, deque([start])
    while queue:
        state = queue.popleft()
        for _, after in steps(state):
            if after not in came_from:
                came_from[after] = state
                if why := breach(after):
                    return came_from, trace_to(after, came_from, steps) + [why.upper()]
                queue.append(after)
    return came_from, []


def trace_to(state: T, came_from: dict[T, T], steps: Callable[[T], Steps[T]]) -> list[str]:
    before = came_from[state]
    if before == state:
        return []
    label = next(label for label, after in steps(before) if after == state)
    return trace_to(before, came_from, steps) + [label[0].format(*("ABCDE"[i] for i in label[1:]))]
