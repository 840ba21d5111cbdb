"""How a candidate or leader counts answers."""

from clauses import Clause
from quorum import ANSWERED, COUNTED, EMPTY, SILENT, is_quorum
from raft_state import LOST, REMOVED, Bounds, Configuration, Group, Node
from search import put


def weight(b: Bounds, i: int, node: Node, counter: Configuration) -> int:
    named = counter.tenures[i] == node.tenure or b.without in (Clause.LOG_NAMES_TENURE, Clause.ADMISSION_BY_LOG)
    return COUNTED if node.admitted and named else ANSWERED


def own_tally(b: Bounds, i: int, node: Node) -> tuple[int, ...]:
    return put((SILENT,) * len(b.restarts), i, weight(b, i, node, node.configuration))


def empty_disks(b: Bounds, s: Group) -> tuple[int, ...]:
    roles = (LOST, REMOVED) if b.without is Clause.EMPTY_NOT_REMOVED else (LOST,)
    return tuple(i for i, node in enumerate(s.nodes) if node.role in roles)


def has_quorum(b: Bounds, configuration: Configuration, tally: tuple[int, ...], empty: tuple[int, ...]) -> bool:
    absent = ANSWERED if b.without is Clause.EMPTY_MINORITY else EMPTY
    for side, clause in zip(configuration.sides, (Clause.RULE_FOR_OLD_VOTERS, Clause.RULE_FOR_NEW_VOTERS)):
        weights = [max(tally[i], absent) if i in empty else tally[i] for i in side]
        if b.without is clause and len(configuration.sides) == 2:
            weights = [COUNTED if each == ANSWERED else each for each in weights]
        if not is_quorum(weights, len(side) // 2 + 1):
            return False
    return True
