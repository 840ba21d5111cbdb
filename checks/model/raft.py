"""A Raft group under the restart rule.

No step is forced, which covers any delay, pause or cut. A disk may go back to any state that it once had.
An answer stays counted after its sender has restarted.
"""

import raft_elections
import raft_faults
import raft_leading
import raft_split
from raft_state import LEADER, Bounds, Configuration, Entry, Group, Node, begins_with
from search import Result, Steps, explore


class RaftModel(Bounds):
    def search(self) -> Result[Group]:
        return explore(self.start(), self.steps, self.breach)

    def start(self) -> Group:
        size = len(self.restarts)
        zeros = (0,) * size
        first = Configuration(self.move[:1] or (tuple(range(size)),), zeros)
        unknown = Node(0, (), Configuration((), zeros))
        if self.split:
            return Group((unknown,) * size, zeros, committed=(Entry(0, 0, first),))
        voter = Node(1, (Entry(1, 0, first),), first) if self.established else Node(0, (), first)
        nodes = tuple(voter if first.has_voter(i) else unknown for i in range(size))
        group = Group(nodes, zeros, voter.log, voter.term)
        return group.with_node(0, voter._replace(role=LEADER, tally=zeros)) if self.established else group

    def steps(self, s: Group) -> Steps[Group]:
        for i, n in enumerate(s.nodes):
            if n.has_disk():
                yield from (raft_leading if n.role == LEADER else raft_elections).steps(self, s, i, n)
                yield from raft_faults.steps(self, s, i, n)
                if self.split:
                    yield from raft_split.steps(self, s, i, n)
                if s.stray and n.term <= s.stray[-1].term:
                    yield ("a dead leader's append reaches {}", i), s.with_node(i, n.taking(s.stray[-1].term, s.stray))

    def breach(self, s: Group) -> str | None:
        leaders = [n for n in s.nodes if n.role == LEADER]
        if len({n.term for n in leaders}) < len(leaders):
            return "two leaders in one term"
        for n in leaders:
            lacks = n.term >= s.commit_term and not begins_with(n.log, s.committed)
            if lacks and not raft_leading.may_have_lost(self, s, n):
                return "a leader lacks a committed entry"
        return s.breach
