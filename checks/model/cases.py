"""The searches. A design must hold, and reach the state that makes it worth searching. A mutant must break."""

from dataclasses import replace
from typing import Any, Callable, NamedTuple

from clauses import Clause
from quorum import ANSWERED
from raft import RaftModel
from raft_state import JUMP, LEADER, REMOVED, Group, begins_with
from segment import Segment, SegmentModel

A, B, C, D, E = range(5)


class Design(NamedTuple):
    title: str
    model: SegmentModel | RaftModel
    reaches: Callable[[Any], bool]


def sealed_by_unadmitted(s: Segment) -> bool:
    return s.end == s.acked > 0 and s.old is not None and not any(s.admitted)


def readmitted(s: Group) -> bool:
    return s.restores > 0 and s.old is None


def both_readmitted(s: Group) -> bool:
    return s.restores == 2 and s.old is None


def stale_proof_used(s: Group) -> bool:
    return s.restores > 0 and s.nodes[B].tenure == 0


def committed_and_restored(s: Group) -> bool:
    return s.restores > 0 and len(s.committed) > 0


def moved(s: Group) -> bool:
    return s.restores > 0 and len({entry.configuration.sides for entry in s.committed}) == 3


def stale_read_answered(s: Group) -> bool:
    return any(ANSWERED in n.stale_read for n in s.nodes)


def jumped(s: Group) -> bool:
    return s.commit_term >= JUMP


def jumped_after_removal(s: Group) -> bool:
    return any(n.role == REMOVED for n in s.nodes) and any(n.empty for n in s.nodes)


def lost_an_entry(s: Group) -> bool:
    return any(n.role == LEADER and n.term > s.commit_term and not begins_with(n.log, s.committed) for n in s.nodes)


STALE_PROOF = RaftModel(restarts=(0, 2, 0), proofs=True)
FIVE = RaftModel(restarts=(0, 1, 0, 0, 0), terms=1, entries=1)
SWAP = RaftModel(restarts=(0, 1, 0, 0), move=((A, B, C), (A, B, D)), established=True, entries=3)
LEADER_LEAVES = replace(SWAP, move=((A, B, C), (B, C, D)))
JOINER_RESTORED = replace(SWAP, restarts=(0, 0, 0, 1), first_restored=D)
LEADER_RESTORED = replace(SWAP, restarts=(1, 0, 0, 0), first_restored=A)
GROW = replace(SWAP, restarts=(0, 1, 0, 0, 0), move=((A, B, C), (A, B, C, D, E)), candidates=(C, E))
SNAPSHOTS = RaftModel(snapshots=True)
SPLIT = RaftModel(split=True)
READS = RaftModel(reads=True, established=True)
EMPTY = RaftModel(lost_disks=1, established=True)
LOSS = replace(EMPTY, accepts_loss=True)
LOSS_IN_A_SWAP = replace(SWAP, lost_disks=1, terms=1, accepts_loss=True)

# Faults that the design does not withstand. Each must break, or the documents that state it are out of date.
LIMITS = {"During a swap one disk is lost, and another forgets the jump": replace(LOSS_IN_A_SWAP, candidates=(C, D))}

QUICK = [
    Design("A segment, 1 record", SegmentModel(records=1), sealed_by_unadmitted),
    Design("3 voters, with snapshots", SNAPSHOTS, readmitted),
    Design("5 voters, 1 term", FIVE, readmitted),
    Design("A swap of voters", SWAP, moved),
    Design("A split's child", SPLIT, readmitted),
    Design("Read rounds", READS, stale_read_answered),
    Design("An empty disk", EMPTY, jumped),
    Design("An empty disk beside an old one", LOSS, lost_an_entry),
]

SLOW = [
    Design("A segment, 2 records", SegmentModel(records=2), sealed_by_unadmitted),
    Design("Each of 3 voters restarts", RaftModel(restarts=(1, 1, 1), strays=True), readmitted),
    Design("3 terms", RaftModel(terms=3), readmitted),
    Design("A stale proof", replace(STALE_PROOF, strays=True), stale_proof_used),
    Design("Two disks restored in turn", RaftModel(restarts=(1, 1, 0), restores=2, strays=True), both_readmitted),
    Design("5 voters, 2 terms", replace(FIVE, terms=2, candidates=(A, C)), readmitted),
    Design("4 voters, with no rule", RaftModel(restarts=(0, 1, 0, 0), entries=1, strays=True, without=Clause.RULE),
           committed_and_restored),
    Design("A swap, 4 entries, snapshots and reads", replace(SWAP, entries=4, snapshots=True, reads=True), moved),
    Design("A swap, 3 terms", replace(SWAP, terms=3, candidates=(A, B)), moved),
    Design("A swap of the leader", LEADER_LEAVES, moved),
    Design("A swap, the new voter restored", JOINER_RESTORED, moved),
    Design("A swap, the leader restored", replace(LEADER_RESTORED, strays=True), moved),
    Design("A swap, the old voter restored", replace(SWAP, restarts=(0, 0, 1, 0), first_restored=C), moved),
    Design("A swap, with a stale proof", replace(SWAP, restarts=(0, 2, 0, 0), proofs=True), moved),
    Design("A swap, with an empty disk", replace(SWAP, lost_disks=1, terms=1), jumped_after_removal),
    Design("A swap, with an empty disk beside an old one", replace(LOSS_IN_A_SWAP, forgets_jump=False), lost_an_entry),
    Design("From 3 voters to 5", GROW, moved),
    Design("From 5 voters to 3", replace(GROW, move=GROW.move[::-1]), moved),
    Design("A split's child, with a stale proof", replace(STALE_PROOF, split=True), stale_proof_used),
    Design("A split's child, 3 entries and snapshots", replace(SPLIT, entries=3, snapshots=True), readmitted),
    Design("Read rounds and snapshots, with a stale proof",
           replace(STALE_PROOF, reads=True, snapshots=True, established=True, entries=3), stale_read_answered),
    Design("An empty disk beside an old one, with reads",
           replace(LOSS, entries=3, reads=True, strays=True), lost_an_entry),
]

# The bounds within which each clause's mutant breaks.
MUTANTS: dict[Clause, SegmentModel | RaftModel] = {
    Clause.SEAL_COUNTS_ADMITTED: SegmentModel(records=1),
    Clause.WRITER_COUNTS_ADMITTED: SegmentModel(records=1),
    Clause.CATCH_UP_FIRST: SegmentModel(records=1),
    Clause.NO_ADMISSION_IN_A_SEAL: SegmentModel(records=1),
    Clause.RULE: RaftModel(established=True, candidates=(C,)),
    Clause.NO_SHUTDOWN_MARKER: RaftModel(established=True, candidates=(C,)),
    Clause.ADMISSION_BY_LOG: FIVE,
    Clause.ADMISSION_COMMITTED: RaftModel(established=True),
    Clause.LOG_NAMES_TENURE: replace(STALE_PROOF, established=True, entries=3, candidates=(C,)),
    Clause.TENURES_RISE: replace(STALE_PROOF, established=True, entries=3, candidates=(C,)),
    Clause.RULE_FOR_OLD_VOTERS: SWAP,
    Clause.RULE_FOR_NEW_VOTERS: replace(JOINER_RESTORED, candidates=(B, C)),
    Clause.ONE_CHANGE_AT_A_TIME: SWAP,
    Clause.OWN_TERM_FIRST: replace(SWAP, restarts=(0, 0, 0, 0), terms=3, candidates=(A, B), proofs=True),
    Clause.INCARNATIONS: replace(SWAP, restarts=(0, 0, 0, 0)),
    Clause.SNAPSHOT_TENURES: replace(SNAPSHOTS, candidates=(A, C)),
    Clause.SEED_TENURES: SPLIT,
    Clause.SEED_ONCE: SPLIT,
    Clause.READ_COUNTS_ADMITTED: READS,
    Clause.READ_ASKS_AFRESH: READS,
    Clause.EMPTY_JUMPS: LOSS,
    Clause.EMPTY_NEEDS_ELECTION: replace(LOSS, candidates=(C,)),
    Clause.EMPTY_MINORITY: replace(EMPTY, lost_disks=2, restores=0),
    Clause.EMPTY_NOT_REMOVED: replace(LEADER_RESTORED, terms=1),
}
