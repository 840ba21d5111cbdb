# Counting the reachable

**Problem.** A broker in a minority must know within 5 s. Gossip declares a death only after seconds of suspicion, and calls a broker alive
if anyone can reach it. Pinging everyone all the time would cost the square of the cluster.

**Choice.** A broker pings the whole roster only in doubt: when its own probes keep failing, which is how a small minority notices, or when
rumors leave about half alive, which is how a large one does. It refuses once counts have fallen short for a second. It then hails two of the
missing in each round, and counts again when one answers.

Simulated time until every broker of the minority knew, and from the heal until none refused. Each row is 30 seeds (6 for 100 brokers), a third
each of two-way cuts and of the two one-way cuts. No broker of the larger side ever took itself for a minority.

| Brokers | Minority | Mean | Worst | Heal, worst |
|---|---|---|---|---|
| 3 | 1 | 1.6 s | 1.8 s | 0.2 s |
| 12 | 1, 3, 5 | 2.0 to 2.2 s | 2.8 s | 0.4 s |
| 30 | 1, 3, 7 | 2.3 to 2.6 s | 2.9 s | 0.4 s |
| 30 | 14 | 3.1 s | 6.5 s | 0.4 s |
| 100 | 1, 10, 25 | 2.5 to 3.2 s | 3.6 s | 0.4 s |
| 100 | 49 | 4.0 s | 7.2 s | 0.4 s |

That was a draft of 4683f0f, which doubted only when fewer than half were rumored alive. Near an even split that means finding every last broker
of the other side by probing at random, hence the two slow rows. So now any fall near half is cause for a count. The table has not been
taken again since; `MinorityDetectorTest` holds twelve brokers to 5 s.

**On a slow broker.** Seed 53552 had a broker whose rounds took 0.65 s, not 0.2 s. It doubted after 2.4 s, and its four rounds of grace
stretched over three counts, so it knew after 6.2 s. Now a small cluster counts at the first failed probe, and the grace is a second by the
clock, of which one round may use up only half, so that a pause cannot spend it. Only a count that begins after the grace decides.
`MinorityDetectorTest`'s slow broker missed the 5 s in 486 of 500 seeds before, and in none of 200 after; in neither did a slow broker of the larger
side take itself for a minority. A broker that is slower still will know later: no detector has a bound on a loop that hardly runs.

**On a broker that keeps stalling.** In seed 516608 one ran for a moment about every half second, and took records after 5.7 s. A count that had begun
just before the grace ended held up the one that could decide, which now begins at once. Under random pauses of 50 to 900 ms, one of two brokers cut off from 22
missed the 5 s in 62 of 400 seeds before, and in 32 after; cut off from three, in 2 and in none. Neither before nor after did such a broker on the larger side take itself
for a minority.

**Refusing without knowing.** A faster detector only moves the pause at which it fails, and a broker that sleeps through the 5 s has no time at all. So the bound no longer
rests on the detector. Each produce, commit and assignment checks a `MajorityProof`, which expires by the clock. While the detector has run 20 of the last 25 rounds, its silence extends the proof,
at no cost. A broker that has missed rounds pings twelve others, once in 2 s if half answer, and the proof then runs for 5 s from when the pings were sent. Once expired, it is renewed only by such a sample.

| `MajoritySamplerTest`, seeds that failed of 400 ([output](results/stalling-minority.txt)) | Without the proof | With it |
|---|---|---|
| One of two cut off from 22 stutters, and must refuse within 5 s | 88 | 0 |
| One of five cut off from seven sleeps for 5 s, and must never serve | 400 | 0 |
| One stutters in a whole cluster, and must never refuse | 0 | 0 |

- An expired proof is refused as `UNAVAILABLE`, not `MINORITY`: the broker does not know, and a wrong `MINORITY` would be gossiped and would move its work.
- Counting the whole roster after each stall would be exact, but is a broadcast from a broker that is in trouble. The sample is exact up to thirteen brokers. Beyond that, a stalling broker on the smaller side of a
  nearly even split may pass it by chance, and then refuses only once the count has run.
- The price: after a stall of over a second, a broker in the majority refuses until its next round and one round trip. Its peers have given it up by then anyway.
- With three brokers or fewer only a lone broker is a minority, and it can commit nothing. So there the proof is waived, and a woken leader's stale requests still meet the fencing itself.

The sample of twelve and the silence have since given way to [a count that is shared](bugs/75-paused-large-minority.md).

A broker in a minority gossips that it limps. If it is only partly cut off, that is what moves its work to brokers that can do it.
