# Checks of the guarantees, up to 9e5c7478

| Run | Outcome |
|---|---|
| `simulate`, 2,000 seeds from 6,000,000 at 69bdf459, and 1,500 from 6,100,000 at e1d4b1fd | No wrong answer. **Three seeds failed**, by [a stall once every disk was full](../bugs/239-reserve-used-up.md), which is fixed since |
| [Both independent checks](outside-checks.md), on 3 to 11 brokers, at 96432109, on a very busy machine | No wrong answer, over 177 faults and 2,569,508 acknowledged records. **The 2 s target was missed 17 times**, six of them by Kafka's producers at a frozen or unreachable listener |
| The same, on 3 to 7 brokers, at e1d4b1fd | No wrong answer, over 104 faults and 1,541,396 acknowledged records. **The 2 s target was missed 24 times, by up to 21 s, and the 5 s of a return once.** Four misses are a known issue, and the rest were not traced |
| `simulate`, 1,000 seeds from 7,700,000 at d02c9d04, and 2,500 from 7,800,000 at 4b86635f | No violation |
| Both independent checks, on 3 to 7 brokers, at b8602bc2 and d02c9d04 | No wrong answer in 19 runs. **The timed run missed the 2 s target five times, and then four**, all but one by Kafka's producers at a frozen or unreachable listener |
| `simulate`, 1,500 seeds from 8,000,000 at bc857594, 900 from 8,100,000 at 8868a4b3, and 600 from 8,200,000 at 62103c7b | No violation |
| Both independent checks, on 3 to 7 brokers, at 9948f1b8 | No wrong answer in ten runs, which lacked seven kinds of fault. **The 2 s target was missed in three**: by Kafka's producers at a frozen or unreachable listener, and on busy cores by up to 24 s, which was not traced |
| `chaos`, four minutes on five brokers, at d44540e2 | Every promise kept, over 32 faults |
| Independent clients and a checker, on every protocol with TLS and access tokens, at d44540e2 | No wrong answer, over 26 faults and 724,760 acknowledged records. **Two targets were missed** |
| The same again, at 7a4049fc | No wrong answer, over 14 faults and 201,090 acknowledged records |

The [bugs](../bugs.md) behind those two misses, false orphaned tails and long waits behind a gateway, are fixed but for Kafka's producers.

The journal describes the runs on [separate machines](../on-separate-machines.md) and [at full counts](../the-three-stories.md), where **a coordinator stampede missed the 2 s target**.
[`journal/results/`](README.md) has the output that was kept.
