# Marks: a test proves that it reached its case

## Problem

The scenarios have more than 1,100 fixed waits, and some races are aimed to the millisecond. When the protocol's timing changes, such a
test goes on passing and tests nothing. The restart rule changes the timing of nearly every failover, so the cases had to be pinned first.

## Options

| Option | Why not, or why |
|---|---|
| Tap frames in each test | 44 scenario files do. It shows that a message was sent, and not which branch took it. |
| Match log lines, as TigerBeetle's marks do | Logs are off in most tests, a reworded line breaks a test silently, and nothing lists all the lines. |
| A counter that is passed down from the `Loop` | State machines and storage classes have no loop, so each mark would change constructors. |
| **One enum, `Mark`, with counts for each thread** | Chosen. A mark is one line, the compiler checks its name, and `simulate` can list those that no seed reached. |

A simulation runs on one thread, so counts for each thread keep simulations apart with no lock. A pass costs one look-up of a thread-local
and an increment, on a branch that is rare, so there is no switch. `trace_hash` of seeds 1 to 8 stayed `75422871dc7fd6b8`.

## What it found

Each test of a race or of lost data was run once with all its marks logged, and now demands those that are its subject.

- **`LateAssignmentTest` had already stopped testing its case.** It held an answer for 700 ms, "too short for the client to give the connection up".
  Clients had since learned to give one up in 370 ms, so the answer never reached the member. It now holds it for 250 ms.
- A wrong guess: the first mark for `aSealProposedRightBehindAReplacementShutsTheWriterOut` named the opposite order of the two entries.

## Limits

A mark shows that a branch ran somewhere in the test, and not on which broker or for which segment. A test that sweeps on a parallel stream
collects each step's `ReachedMarks` itself. Tests of real processes have no marks.
