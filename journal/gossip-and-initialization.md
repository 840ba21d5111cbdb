# Gossip, and initializing one cluster only

**Problem.** Brokers must find each other from a few seeds, learn of each other's new boots at once (segments are placed on
them), and become exactly one cluster when an operator asks, all before there is any Raft group to agree through.

## Founding

"The lowest disk id decides" is not enough: while brokers are still meeting, two may each be the lowest that they know. Each
row was run as a variant of d97f0e5, over 25 seeds of each story in `ClusterInitializerTest`.

| Rule | Racing inits | Founder cut off just after it saves the map |
|---|---|---|
| The lowest known broker founds at once | 9 fail | 25 fail |
| It first canvasses all who are up | none | 25 fail |
| It also marks itself as founding, and one so marked must answer even if it seems dead | none | none |

The last is what was built. The price: if a founder dies mid-way, init waits until it is back or the others are emptied,
since they [save the mark](bugs/140-init-forgotten-at-a-restart.md). What holds between sets of brokers that have never met, is that a founder
needs most of its seeds. Sets that share no seeds are two clusters, as far as any broker can know; only `expectedBrokers` guards against that.

A review then formed two clusters in three more ways (see `bugs.md`). So a founder also needs most of the brokers that it has
heard of, a broker with no cluster forgets nobody, and a founder first asks its seeds whether they have a cluster. The price:
if half of the brokers are gone for good before init, the rest must be stopped together and started again, to forget them.

The root group starts empty and takes the founding map as its first entry. Starting each replica from its own saved map would
not do, since those maps may be of different epochs.

## Departures from SWIM

- **Nobody is dead on hearsay.** Word of a death counts as a suspicion, and each broker times it out for itself. Otherwise the
  first exchange after a partition has each side bury its own friends.
- **Rumors pass only between brokers of the same cluster, or of none.** Without that, a new broker with a seed in each of two
  clusters failed the story about mixing them in 25 seeds of 25.
- **News is pushed** to three brokers every 25 ms while there is any, and does not wait for the next probe.
- **Incarnations order rumors, not boots.** A restored disk has a lower boot than others recall, and overrules them as it would
  a suspicion.
- **Only a prompt answer eases self-doubt.** The first version eased it on any answer. A broker with a round trip of 440 ms then
  never stopped suspecting healthy ones, in 25 seeds of 25; now it stops in all of them.

## Measured

Simulated time, one seed, looked at every 5 ms. The last row was taken after the change to self-doubt, and its traffic over
10 s; the others at d97f0e5, over 80 s.

| Brokers | From init until all see all | Power cut known to all | New boot known to all | Idle bytes sent a second, each |
|---|---|---|---|---|
| 3 | 30 ms | 2.3 s | 5 ms | 1,341 |
| 12 | 57 ms | 3.1 s | 5 ms | 1,518 |
| 50 | 106 ms | 4.0 s | 30 ms | 1,813 |
| 400 | 105 ms | 5.2 s | 55 ms | 1,403 |

400 brokers are not always all known 300 ms after they start: in four runs of six an init then was refused, as transient,
with 391 to 399 found.

Traffic stays level, but connections do not: each probe opens a link that lasts until it has been idle for 30 s. A broker had
98 connections among 50, and 464 among 400 soon after starting. Ticking those links is where the simulator was found in every
stack sample at 400 brokers. Dropping gossip's links sooner is the thing to try first.
