# 256. `keel orphans republish` stored the records twice if it was repeated under another token

**Showed:** on real brokers with access tokens. Two operators ran the same command a second apart, and the topic had each orphaned record twice.

**Found by:** a tester of the operator's tools.

**Cause:** the command relies on a producer's name, and a name belongs to the token's owner.

**Fix:** its names begin with `(orphans)-`, and their identities have top bits that no other hash has. Brokers apply no owner to those, and ask for `admin` on the topic, so that no mere producer can have the records dropped.

**Test:** `ProducerOwnershipTest`.

**Cost:** the command needs `admin` for every tail, and not only for one with named producers. One other name in 32,768 has a new identity.
