# What a delivery costs its client

## The problem

At full counts the generators, which are the Java client and the lab's recording, took 9 to 12 cores of 32, and so set the p99. The profile was flat. Each member gets a
record about twice a second, so nothing of its own is in the cache by then, and each delivery walked through dozens of its objects. The aim was to halve that CPU.
**It fell by a little over a third.**

## What was kept

- **`GroupConsumer.follow`** (d27cdc8) runs a handler on the client's thread. A delivery then costs no future, no trip through the loop's queue, and little that outlives it.
  Plain polls gain from all the rest.
- A feed holds its own bookmark, parcels link to each other, and a stream's number names its slot. A member with one topic walks no map.
- What a member had been *issued* was raised at each delivery, only to refuse another's cursor. The bookmarks say the same, and are asked at the commit.
- The generator no longer decodes a delivery twice or keeps its records alive. Its threads write rows into trays of their own, which one thread sorts. It records all that it did.
- [Lookouts](idle-cost.md) took away most heartbeats and signs of life, long timers went into a wheel (7bfaddd), and many clients share fewer loops (b08921d).

## Figures

A quarter of `tidewater-one-machine`'s topics, groups and usual rate, with no faults or churn, on 8 brokers with 33 members to a client. One virtual machine of eight AMD EPYC cores
held everything. One seed, run in turn, and 20 s scored. The new build also has the generators' new collector and other changes to the brokers, so the latency is not this work's alone.

| | 19a36c9 | b08921d |
|---|---|---|
| Generators, CPU seconds | 42, 44 | 27, 28 |
| Their loops, cores | 1.72, 1.93 | 1.18, 1.23 |
| Brokers, CPU seconds | 66, 68 | 66, 69 |
| `steady_p99_ms` | 30.0, 34.3 | 15.0, 19.5 |

Fewer loops, one run each at 8485e09: four took 30 s against 34 with six. On a part of the slice, three took 33 s against 36 with six, for the same p99. The wheel was not timed alone.

## What is left

A third or more of a loop's time is in the kernel, for a `recv` or a `send` with nearly every frame, and about a tenth in Netty's way from a socket to `RealConnection`.
Nothing else is above 3%. So the rest of the half lies in fewer frames, or in reading past Netty as `SocketWriter` writes past it.
