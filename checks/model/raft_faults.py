"""Restarts, disks that go back or are lost, and the admission that follows."""

from clauses import Clause
from raft_state import FOLLOWER, JUMP, LEADER, LOST, REMOVED, Backup, Bounds, Configuration, Group, Node, last, shared
from search import Steps, put


def steps(b: Bounds, s: Group, i: int, n: Node) -> Steps[Group]:
    if not n.admitted:
        yield from admission(b, s._replace(old=None) if s.old == i else s, i, n)
    if b.move and i in b.move[0] and s.committed and not s.committed[-1].configuration.has_voter(i):
        role = FOLLOWER if b.without is Clause.INCARNATIONS else REMOVED
        yield ("{} deletes its log", i), s.with_node(i, emptied(n, role))
    stopped = s._replace(stray=n.log) if b.strays and n.role == LEADER and last(n.log)[0] == n.term else s
    if b.lost_disks and lost_count(s) < b.lost_disks and (s.old is None or b.accepts_loss):
        yield ("{} is lost", i), stopped.with_node(i, emptied(n, LOST))
    if b.proofs and n.role != FOLLOWER:
        yield ("{} restarts with its proof", i), stopped.with_node(i, n.following(n.term))
    if s.starts[i] < b.restarts[i]:
        if may_back_up(b, s, i):
            has_proof = b.without is Clause.NO_SHUTDOWN_MARKER
            disk = n.following(n.term) if has_proof else Node(n.term, n.log, n.configuration)
            yield ("a copy is made of {}", i), s._replace(backup=Backup(i, disk, has_proof))
        yield from starting(b, stopped._replace(starts=put(s.starts, i, s.starts[i] + 1)), i, n.following(n.term))


def starting(b: Bounds, s: Group, i: int, n: Node) -> Steps[Group]:
    def without_proof(node: Node) -> Node:
        return node if b.without is Clause.RULE else node._replace(tenure=s.starts[i], admitted=False)

    own_backup = s.backup if s.backup and s.backup.replica == i else None
    starts_again = s.starts[i] < b.restarts[i]
    again = s.with_node(i, without_proof(n))
    yield ("{} restarts", i), again._replace(backup=None) if own_backup and not starts_again else again
    if b.proofs and starts_again and may_back_up(b, s, i):
        yield ("{} moves, and its old machine keeps disk and proof", i), again._replace(backup=Backup(i, n, True))
    if own_backup and s.old in (None, i) and may_go_back(b, s):
        node = own_backup.node if own_backup.has_proof else without_proof(own_backup.node)
        yield ("{} starts from the old disk", i), s.with_node(i, node)._replace(
            backup=None, restores=s.restores + 1, old=i)


def admission(b: Bounds, s: Group, i: int, n: Node) -> Steps[Group]:
    if b.without is Clause.ADMISSION_BY_LOG:  # As in Viewstamped Replication: ask enough peers.
        for missed in range(len(s.nodes)):
            asked = [m for j, m in enumerate(s.nodes) if j not in (i, missed) and m.admitted]
            if 2 * len(asked) > len(s.nodes):
                best = max(asked + [n], key=lambda m: last(m.log))
                yield ("{} catches up from all but {}", i, missed), s.with_node(
                    i, Node(max(m.term for m in asked + [n]), best.log, best.configuration, n.tenure))
        return
    known = n.log if b.without is Clause.ADMISSION_COMMITTED else shared(n.log, s.committed)
    if any(entry.configuration.tenures[i] == n.tenure for entry in known):
        yield ("{} is admitted", i), s.with_node(i, n._replace(admitted=True))


def may_back_up(b: Bounds, s: Group, i: int) -> bool:
    return s.backup is None and s.restores < b.restores and (i == b.first_restored or s.restores > 0)


def may_go_back(b: Bounds, s: Group) -> bool:
    return not lost_count(s) or (b.accepts_loss and (b.forgets_jump or all(node.term < JUMP for node in s.nodes)))


def lost_count(s: Group) -> int:
    return sum(node.role == LOST for node in s.nodes)


def emptied(n: Node, role: int) -> Node:
    return Node(0, (), Configuration((), ()), n.tenure, n.admitted, role)
