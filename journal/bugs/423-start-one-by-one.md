# 423: with one broker gone, starting the others one by one needed an operator

**Fixed.** Of five real brokers one was gone. The rest were stopped in turn, so each left its proof with a later one, and were started in the same order, 10 s apart.
The third start made a majority, and 3 s later a broker gave up its proof, which the fourth had. Four of ten vnodes then waited for the one that was gone. Nothing was lost.

A start now waits a minute for its holder if another broker is away too, and counts as degraded meanwhile. With none away a new tenure is admitted by itself, so 3 s stay.

**Cost:** a broker that waits answers no echo. If the roster has no majority without it, the sets that could have served wait up to that minute too.

Test: `ContinuityProofTest.withAnotherBrokerGoneAStartWaitsAMinuteForItsHolder`.
