"""The child of a split. Its parent is one sound state machine, which may admit any tenure at any time."""

from clauses import Clause
from raft_state import Bounds, Group, Node
from search import Steps


def steps(b: Bounds, s: Group, i: int, n: Node) -> Steps[Group]:
    """A replica that has no log starts from the seed. Until then it may vote, or take a leader's log."""
    if (n.log or n.term) and b.without is not Clause.SEED_ONCE:
        return
    seed = s.committed[:1]
    configuration = seed[0].configuration
    if b.without is Clause.SEED_TENURES:
        configuration = configuration._replace(tenures=tuple(m.tenure for m in s.nodes))
    yield ("{} starts from the seed", i), s.with_node(i, Node(0, seed, configuration, n.tenure, False).admitting(i))
