# The judge and the checker share the rules for one key

**The problem.** Each had its own rules for lost, invented, stored twice, out of order, two holders and replay, and they
differed. Only the checker caught a skip within one generation. Only the judge caught a member given a record again in a
later generation.

**Options.** Having the load generator write a history would be simplest, but a history is held in memory whole: 4.8
million operations took 2.7 GB and 56 s to read and check (`1a33bbe`, on a machine that was shared and busy), and a
workload has many times that. So the rules moved into `rules`, over one key at a time, and each side keeps its own way of
finding a key's records: buckets on disk, or maps.

Both now catch both cases. What needs more than the judge records, or is true of Keel and not of every contender, stays
with the checker: that a resume is exactly at a commit, that no commit lands behind a successor's back, tokens, partitions
and deadlines.

The judge is no slower. For a million events and three million deliveries it took a median of 2.04 and 2.07 s of processor
time in two sets of seven runs before `6569a5b`, and 1.96 and 2.12 s after, on the same busy machine.
