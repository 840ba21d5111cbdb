"""The state of a Raft group, and the bounds of a search."""

from dataclasses import dataclass
from typing import NamedTuple

from clauses import Clause
from search import put

# A REMOVED replica has deleted its log. A LOST one's disk counts as empty.
FOLLOWER, CANDIDATE, LEADER, REMOVED, LOST = range(5)
JUMP = 100

Voters = tuple[int, ...]


class Configuration(NamedTuple):
    sides: tuple[Voters, ...]  # Two while it is joint, and none while it is unknown.
    tenures: tuple[int, ...]

    def has_voter(self, i: int) -> bool:
        return any(i in side for side in self.sides)


class Entry(NamedTuple):
    term: int
    leader: int
    configuration: Configuration


Log = tuple[Entry, ...]


class Node(NamedTuple):
    term: int
    log: Log
    configuration: Configuration  # That of its last entry, unless a mutant's snapshot or seed has said otherwise.
    tenure: int = 0
    admitted: bool = True
    role: int = FOLLOWER
    tally: tuple[int, ...] = ()  # A candidate's votes, or the holders of a leader's whole log.
    empty: tuple[int, ...] = ()  # The disks that a leader may count as empty.
    stale_read: tuple[int, ...] = ()  # The answers to a deposed leader's read round.

    def has_disk(self) -> bool:
        return self.role not in (REMOVED, LOST)

    def admitting(self, i: int) -> "Node":
        """The configuration of a snapshot or a seed is taken to be committed."""
        return self._replace(admitted=self.admitted or self.configuration.tenures[i] == self.tenure)

    def following(self, term: int) -> "Node":
        return Node(term, self.log, self.configuration, self.tenure, self.admitted)

    def taking(self, term: int, log: Log) -> "Node":
        if begins_with(self.log, log):
            return self.following(term)
        return Node(term, log, log[-1].configuration, self.tenure, self.admitted)


class Backup(NamedTuple):
    replica: int
    node: Node
    has_proof: bool


class Group(NamedTuple):
    nodes: tuple[Node, ...]
    starts: tuple[int, ...]
    committed: Log = ()
    commit_term: int = 0
    backup: Backup | None = None
    stray: Log = ()  # An append that has outlived its leader.
    restores: int = 0
    old: int | None = None  # The disk that has gone back, until it is admitted.
    breach: str | None = None

    def with_node(self, i: int, node: Node) -> "Group":
        return Group(put(self.nodes, i, node), *self[1:])


@dataclass(frozen=True)
class Bounds:
    # For each replica, its starts that begin a tenure or use an old disk.
    restarts: tuple[int, ...] = (0, 1, 0)
    terms: int = 2
    entries: int = 2
    restores: int = 1
    first_restored: int = 1
    candidates: Voters = (0, 1, 2, 3, 4)
    # Starts that keep their tenure, and one whose proof is stale.
    proofs: bool = False
    strays: bool = False
    # The search begins with A as the leader, and one entry committed.
    established: bool = False
    # The voters before and after a move. A replica that is to join begins as a learner.
    move: tuple[Voters, ...] = ()
    snapshots: bool = False
    # The group is the child of a split, and no replica has started it yet.
    split: bool = False
    reads: bool = False
    lost_disks: int = 0
    # A disk may be lost while another has gone back. Then entries may be lost, but only with a jump of the term.
    accepts_loss: bool = False
    # Where a loss is accepted, a disk may go back even after a term has jumped.
    forgets_jump: bool = True
    without: Clause | None = None


def last(log: Log) -> tuple[int, int]:
    """Logs compare by this in an election."""
    return log[-1].term if log else 0, len(log)


def begins_with(log: Log, prefix: Log) -> bool:
    return log[:len(prefix)] == prefix


def shared(log: Log, other: Log) -> Log:
    while not begins_with(other, log):
        log = log[:-1]
    return log
