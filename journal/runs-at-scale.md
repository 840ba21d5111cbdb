# Runs on 12 to 1,000 brokers

These builds are from before 204c6c0b. [Scale](../docs/scale.md) has the advice that follows from the runs.

**400 brokers carry Tidewater's full counts at a tenth of its rate, and gave no wrong answer in any run. The loss of a quarter of them settles within 5 s only if their machines have CPU to spare.**
Each figure is from one run, and the [raw results](results/README.md#scale) say at which commit. None had TLS or access tokens.
**They came before [the fix of bug 83](bugs/83-first-seconds-of-a-minority.md)**, which on 400 simulated brokers doubles p99, and costs each broker a third of a core more.

Four brokers share a virtual machine of four or six cores, in three zones, with round trips of 2 to 3 ms. The workload is `tidewater-full.json` cut in proportion: for each broker
50 topics, 100 feeds, 150 groups and 375 events a second. Every feed and member is a client of its own. Packets limit the rate: at a tenth, a machine handles 25,000 a second and
keeps 2.3 to 2.9 cores busy, of which its brokers' own threads take about one. The hosts withheld 0.2 to 0.5 cores from the average machine, and up to half of the cores from the worst.

## The same load on each broker

![Cores, memory, packets, connections and p99 at 12, 100 and 400 brokers](results/scale/scale.svg)

Cores, memory and packets are level. Connections grow by a fifth, and p99 doubles. The cores leave out the JIT compilers.

## 400 brokers on 100 machines

The full six minutes have 20,000 topics, 40,000 feeds, 60,000 groups, 54 million events and 417 requested splits. All 79,555 first members join at once.

| The full workload | Goal | Four cores, the latest build | Six cores | Four cores, an early build |
|---|---|---|---|---|
| Longest stall with no fault | 2,000 ms | 1,481 ms | 719 ms | 441 ms |
| One broker, chosen beforehand, is killed at the peak | 2,000 ms | 683 ms | 454 ms | 550 ms, in a shorter run |
| It returns after 100 s | 2,000 ms | 982 ms | **2,222 ms**, from [171 elections](congestion.md#one-broker-171-elections), since mended | |
| p99 in the three scored phases | 50 ms | **58, 66 and 55 ms** | **52, 61 and 102 ms**; the last includes that return | 40, **51** and 45 ms |

The runs had different hosts, so whether the later builds have the higher p99 is not known.

| Fault, under load | Goal | Four cores | Six cores |
|---|---|---|---|
| A machine is paused for 8 s | a stall of 2 s | **2.05 and 4.1 s**; 1.6 and 1.8 s on an early build | 1.6 s |
| A quarter of the brokers are killed, all in one zone | settled in 5 s | **14 s**, and a stall of 21.5 s | 4.5 s, and a stall of 5.1 s |
| They are started again | | **p99 was over 100 ms for 47 s**, and up to 1.8 s | for 14 s, and up to 0.8 s |
| A quarter of the machines, of all zones, are cut off for 10 s | correct | correct on an early build, with waits of up to 49 s | correct; settled 6 s after healing, with waits of up to 12 s |

A second is settled if its p99 is under 100 ms and no wait is over 1 s. The partition leaves some ranges with no majority that clients can reach, so those wait for as long as it lasts.

On four cores, half a core is idle before the loss, so the machines that remain are saturated while 60,000 clients reconnect. They [no longer collapse](congestion.md) then.
**Leave half of each machine's CPU idle** if a zone's loss must settle in seconds.

## 1,000 simulated brokers

With a cost for each packet, 25,000 clients and 75,000 events a second, `keel-lab scale` gave these, in one run each. The final check is that every member got every record once, in order.

| Disturbance | Goal | Outcome | Final check |
|---|---|---|---|
| A zone loses power | settles | The longest wait is 3.1 s. p99 then stays near 52 ms, against 37 ms before, but for one second at 373 ms | passed |
| 10 s of 20% packet loss | normal in 15 s | Deliveries slow to a tenth. p99 is normal 3 s after it ends | passed |
| 10 s of twice the load that they can carry | normal in 15 s | **The run ran out of memory. At 400 brokers the backlog took 21 s to clear** | **at 400, failed**: 495 deliveries were still due after the 2 s allowed |

The overload is ten times a usual load of larger records, on [slow disks](failure-detector.md#an-overload-that-batching-cannot-absorb).
At 375,000 events a second, earlier runs were stopped before their final check. There a zone's loss had a wait of 3.7 s, and doubled p99.
A simulated second takes 20 to 80 s on a busy machine, and a run needs 12 to over 26 GB of heap.
