"""Standing, voting and winning, with or without an empty disk."""

from clauses import Clause
from raft_counting import empty_disks, has_quorum, own_tally, weight
from raft_state import CANDIDATE, JUMP, LEADER, Bounds, Group, Node, last
from search import Steps, put


def steps(b: Bounds, s: Group, i: int, n: Node) -> Steps[Group]:
    may_stand = i in b.candidates and n.configuration.has_voter(i)
    empty = empty_disks(b, s)
    after_jump = (last(n.log)[0] // JUMP + 1) * JUMP
    if may_stand and (n.term < b.terms or n.term == JUMP):  # One jump, and one more election after it.
        yield ("{} stands", i), s.with_node(i, standing(b, i, n, n.term + 1))
    if may_stand and empty and n.term < JUMP:
        yield ("{} jumps and stands", i), s.with_node(i, standing(b, i, n, after_jump))
    if n.role != CANDIDATE:
        return

    leader = n._replace(role=LEADER, tally=(0,) * len(s.nodes))
    if has_quorum(b, n.configuration, n.tally, ()):
        yield ("{} leads", i), s.with_node(i, leader)
    elif (n.term >= after_jump or b.without is Clause.EMPTY_JUMPS) and has_quorum(b, n.configuration, n.tally, empty):
        yield ("{} leads, with an empty disk", i), s.with_node(i, leader._replace(empty=empty))

    # A replica votes whatever its own configuration says.
    for j, m in enumerate(s.nodes):
        if m.term < n.term and m.has_disk() and last(n.log) >= last(m.log) and n.configuration.has_voter(j):
            counted = n._replace(tally=put(n.tally, j, max(n.tally[j], weight(b, j, m, n.configuration))))
            yield ("{} votes for {}", j, i), s.with_node(j, m.following(n.term)).with_node(i, counted)


def standing(b: Bounds, i: int, n: Node, term: int) -> Node:
    return n._replace(term=term, role=CANDIDATE, tally=own_tally(b, i, n))
