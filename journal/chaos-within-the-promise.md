# Chaos stays within the promise, and its clients share one clock

**The problem.** A fault runner on real processes has to be harsh, and yet every breach that it reports must be Keel's. Three
things could make it unfair, or blind.

**Confining clients.** The minority's refusals can be judged only for clients that reach one side, and order only on one clock.
A JVM in each namespace would need histories to be merged, and a wrapper that drops frames in the client would not be a real
cut; neither was built. Instead each broker has three addresses. All clients stay in one JVM, each group of them dials its own
address, and the router drops by address. The same code then drives brokers on other machines, with one address each.

**Damage that nobody could detect.** A flipped bit in the very last write of a broker that is then killed looks like a torn
write, and nothing is promised of it. The runner does not parse Keel's files. It picks 32 bytes that are not all zero, lets the
broker run for at least 4 s, and damages them only if they are unchanged; or it damages them first, and then lets the broker run.

**Damage that nobody has noticed yet.** `underReplicated` is 0 until a flipped bit is found, so a second disk could be harmed too
soon. The first version (bbfceab) kept all disk faults on one broker until that disk had been replaced. That was fair, but never
showed that damage is mended. Now the broker is started again, which reads its journal, and a damaged file of records must
disappear before the run goes on.

**Wrong guesses.**

- Saved cursors were kept in a list of twelve, each new one replacing a random old one. At a hundred a second all were fresh: the
  first run, of 70 s, resumed across a split twice, and never saw a committed cursor. They are now a fair sample of the round.
- With gaps of at most 4 s between faults, the cluster never counted as settled, so the 2 s deadline was never applied. Now about
  one fault in eight is preceded by 16 s of calm and the loss of one broker.
- The first run with retention stuck for three minutes. It was the test's own member, which never asked to skip what had expired.

**What it found** in its first hour, on a machine that was shared, at loads of 30 to 115 on 32 cores: no lost record, wrong answer
or exit; one bug in the producer (see `bugs.md`), which ended three runs; and two missed deadlines that are not explained. In each
of those, one broker was paused and a few calls took 2.0 to 2.6 s, with the load over 100. They need a quiet machine to be judged.
