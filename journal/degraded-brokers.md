# Moving work off a degraded broker

## The problem

Suspicion takes 0.6 s of silence. A broker that stalls for 400 ms in every 500 is never suspected, and nor is one whose flushes take 300 ms.
Their writers and leaders would keep clients waiting for good. A broker that is asked to stop, and one whose disk is full, need the same cure.

## What was built

One mechanism for all four. A broker gossips its own `BrokerCondition`. Each vnode's leader ranks the brokers by it (`BrokerFitness`), places new segments
on the best, and rolls those that could be better placed (`WriterBalancer`). A Raft leader that is not fit hands over. Because the rank is relative, nothing
moves when there is nowhere better, as when every disk is full.

A broker diagnoses itself, on a loop that has nothing else to do. A late tick there is a stalled process, and not a busy one. Lost time runs up
a debt that good time pays off at a quarter of the rate, and one stall counts for half a second at most, so a single long pause is no limp.

## Wrong guesses

The danger is overload: take all the work from the first broker to slow down, and the rest follow. The first rule was to disbelieve limping when
over a third of the brokers claim it. `GracefulHandoverTest` slowed every disk alike, and one broker of four still lost all its segments. Waiting a round for the
others to speak up changed nothing. The flush times hovered about the threshold, so one broker limped, another joined it seconds later, and two did
not. Any single threshold has such a band. Now a broker also says when it is *strained*, at under a third of the threshold, and a limp is believed
only while at most a third are strained. So a limping broker is one that is clearly worse than most.

Strain and a limp at first took the same 1.5 s to declare. So when all were overloaded at one moment, the first to limp was believed before the
others had spoken. In `OverloadTest`'s twentyfold load its vnodes then left in the second second and came back in the sixth, and clients were
still looking and being refused hundreds of times a second at the end, on all four seeds tried. Now strain takes 0.7 s, and an unhurried handover waits
30 s, not 3, while either side is strained. Six seeds of six then carried the load, and four of them saw no look-up at all in the last five seconds.

## Not covered

A broker whose network is slow, but never silent, finds that out only as a writer whose followers take over a second to answer. Short of that it keeps its work, which is then merely slow.
