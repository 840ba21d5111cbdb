# Failing over in bulk

## The problem

[The stampede](the-three-stories.md) stalled for 2.3 to 4.3 s at a kill, and the paused leader for 1.3 to 1.4 s. So every call was counted by type in each 100 ms, with its
latency, beside each thread's time on a core and waiting for one. Most runs were of a quarter of the stampede on 8 AMD EPYC cores of a shared host, where the same
build's stall varied by a factor of two with the host's other tenants. One was at full counts on 32 cores.

**No step is slow by itself.** In a quarter's failover each control loop did about 0.3 s of extra work, with a flat profile, and waited for a core twice as long as it ran.
The compilers took 2 of the 8 cores. So each turn of every loop lasted 50 to 100 ms, and the chain has some twenty turns.

## What was changed

- **The compilers run at nice 10** (ed6c2c8), in brokers and generators. This was the largest gain.
- **A dead writer's segments are sealed together** (481165a), and their successors opened, once two witnesses agree. One link alone would move every segment at each of its hiccups.
  Nothing is sent down a link that is down, which saves two turns. The replica tasks wait for 2 to 10 s, and a new leader begins its revocations unasked.
- **Members follow a new term without a question.** Their streams are opened again as soon as the route changes, a commit is worded when it is sent, and a heartbeat waits for
  its route. A gate asks again while the group changes hands, and does not end the stream.
- **Look-ups wait for a broker's elections**, for half a second at most. See below.

| `stall_max_ms` at a quarter | Compilers as before | Compilers at nice 10 |
|---|---|---|
| 19a36c9 | 1,506, 1,982, 1,994, 2,091 | 1,215, 1,455 |
| with the second and third changes | 1,437, 1,798, 2,202 | 866, 1,173, 1,328 |

Those two changes are within the noise there, but for the requests: about 18,000 against 23,000. `Sync`s fell from 4,191 to none in the traced runs, and refusals for a stale term from 2,515 to 114.
Later, with the host withholding 2 to 7 s of CPU a run, all four changes stalled for 2,238, 2,605 and 2,405 ms, and 19a36c9 in between them for 3,875 and 3,189.
That build has the same hours' other tuning too.

## At full counts

One traced run, with the first three changes, **stalled for 3,480 ms and settled in 9 s**, with 95,000 extra requests for 15,048 groups. It showed two things that a quarter does not.

- **The elections ended only after 1.0 to 1.6 s.** The other vnodes' 3,750 seals and their look-ups made a round trip between control loops longer than 100 ms, and a candidate
  waits 150 ms. Meanwhile 18,000 look-ups of leaders were refused, and 3,600 clients dialled for a new map. Hence the last change. At a quarter it brought the elections from
  0.5 to 0.6 s down to 0.1 to 0.4 s and left the stall as it was, in one run each. At full counts, untraced, that short run then stalled for 1,803 ms and settled in 2 s. [Whole runs](the-three-stories.md) did worse.
- **Three data loops are nearly full with the work of four.** They ran for 0.65 to 0.8 of each second and waited for a core in most of the rest. A produce took 500 to 700 ms, and some were refused.
  G1 stopped each broker for 50 ms in every 500. That backlog is what `settle_s` measures, and only a cheaper record can cure it.

## The pause

A leader that shared no vnode with the frozen broker had an idle link to it, and began its own 0.6 s only at a client's complaint: 0.55 s, and then 0.6 s more.
Now a broker that gives another up tells them all (`Grapevine`), and whoever is told gives its own ping a third of the usual time. With six brokers and a quarter of the paused leader's counts,
the first pause's stall fell from 1,249 ms to 808, in one run each; on the slower host it was 1,321 ms against 19a36c9's 1,718. What is left is the 0.6 s, and that third.

## Not done, and wrong guesses

- *The messages of 5,000 seals would dominate.* Fencing was 4% of a control loop, and a turn's frames already share a write and its commands an entry. So `Fence` and `Open` still name one segment.
- *Fencing could begin before the seal is on record.* It would save a round, but a follower can now be replaced in place, and only that record fixes whom to fence.
- *A handover needs no `Sync` either.* Without it a return cost next to nothing, but a member that commits seldom had no answer from its new coordinator within the promised 5 s.
- A client's first failure throws away a dozen compiled methods, among them its read loop, for classes and branches that had never been used. Only a rehearsal would prevent that.
