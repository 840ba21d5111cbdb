"""What a leader does: it appends, changes voters, replicates, sends snapshots, commits and reads."""

from typing import Iterator

from clauses import Clause
from quorum import COUNTED
from raft_counting import empty_disks, has_quorum, own_tally, weight
from raft_state import JUMP, Bounds, Configuration, Entry, Group, Node, Voters, begins_with, last, shared
from search import Steps, put


def steps(b: Bounds, s: Group, i: int, n: Node) -> Steps[Group]:
    if len(n.log) < b.entries:
        yield from appending(b, s, i, n)
    empty = empty_disks(b, s) if b.without is Clause.EMPTY_NEEDS_ELECTION else n.empty
    if not begins_with(s.committed, n.log) and has_quorum(b, n.configuration, n.tally, empty):
        forks = not begins_with(n.log, s.committed) and not may_have_lost(b, s, n)
        yield ("{} commits", i), s._replace(
            committed=n.log, commit_term=n.term, breach="two histories are committed" if forks else None)
    followers = [(j, m) for j, m in enumerate(s.nodes) if j != i and m.term <= n.term and m.has_disk()]
    for j, m in followers:
        if last(n.log)[0] == n.term and n.configuration.has_voter(j):
            counted = n._replace(tally=put(n.tally, j, max(n.tally[j], weight(b, j, m, n.configuration))))
            yield ("{} takes the log of {}", j, i), s.with_node(j, m.taking(n.term, n.log)).with_node(i, counted)
        if b.snapshots and (installed := installing(b, s, n, m)):
            yield ("{} installs a snapshot from {}", j, i), s.with_node(j, installed.admitting(j))
    if b.reads:
        yield from reading(b, s, i, n, followers)


def may_have_lost(b: Bounds, s: Group, leader: Node) -> bool:
    return b.accepts_loss and s.restores > 0 and leader.term // JUMP > s.commit_term // JUMP


def appending(b: Bounds, s: Group, i: int, n: Node) -> Steps[Group]:
    """Each entry admits the tenures of the moment."""
    tenures = tuple(m.tenure for m in s.nodes)
    if b.without is not Clause.TENURES_RISE:
        tenures = tuple(max(pair) for pair in zip(tenures, n.configuration.tenures))
    for text, sides in next_voters(b, s, n):
        configuration = Configuration(sides, tenures)
        longer = n._replace(log=n.log + (Entry(n.term, i, configuration),), configuration=configuration)
        yield (text, i), s.with_node(i, longer._replace(tally=own_tally(b, i, longer)))


def next_voters(b: Bounds, s: Group, n: Node) -> Iterator[tuple[str, tuple[Voters, ...]]]:
    sides = n.configuration.sides
    yield "{} appends", sides
    if not b.move or not (known := shared(n.log, s.committed)):
        return
    if known[-1].term != n.term and b.without is not Clause.OWN_TERM_FIRST:
        return
    if known[-1].configuration.sides != sides and b.without is not Clause.ONE_CHANGE_AT_A_TIME:
        return
    if sides == b.move:
        yield "{} finishes the move", b.move[1:]
        yield "{} undoes the move", b.move[:1]
    elif all(entry.configuration.sides == b.move[:1] for entry in n.log):
        yield "{} enters the joint configuration", b.move


def installing(b: Bounds, s: Group, leader: Node, follower: Node) -> Node | None:
    """A learner catches up in this way too, since it is sent only what is committed."""
    covered = shared(leader.log, s.committed)
    if begins_with(follower.log, covered):
        return None
    installed = follower.taking(leader.term, covered)
    return installed._replace(configuration=leader.configuration) if b.without is Clause.SNAPSHOT_TENURES else installed


def reading(b: Bounds, s: Group, i: int, n: Node, followers: list[tuple[int, Node]]) -> Steps[Group]:
    """Only a round that would miss a committed entry is followed. It must never end."""
    if not n.stale_read:
        if last(shared(n.log, s.committed))[0] == n.term < s.commit_term:
            tally = n.tally if b.without is Clause.READ_ASKS_AFRESH else own_tally(b, i, n)
            yield ("{} begins a read", i), s.with_node(i, n._replace(stale_read=tally))
        return
    if has_quorum(b, n.configuration, n.stale_read, n.empty):
        yield ("{} answers the read", i), s._replace(breach="a read misses a committed entry")
    for j, m in followers:
        answer = COUNTED if b.without is Clause.READ_COUNTS_ADMITTED else weight(b, j, m, n.configuration)
        counted = n._replace(stale_read=put(n.stale_read, j, max(n.stale_read[j], answer)))
        yield ("{} answers the round of {}", j, i), s.with_node(j, m.following(n.term)).with_node(i, counted)
