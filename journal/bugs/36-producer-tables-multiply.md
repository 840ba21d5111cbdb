# 36. Splitting a topic with 40,000 producers exhausted the brokers' heaps

**Showed:** after 40,000 producers had each sent a record, giving the topic 1,024 ranges killed two of three brokers, and again at their restart.

**Found by:** the reviewer of segments and topics, for the first list.

**Cause:** each split copied every producer's entry into both halves: in the vnode's state, in its snapshots, and in each writer. Nothing bounded a topic or a vnode.

**Fix:** a topic has one `ProducerTable`, which a split does not touch, and a writer inherits nothing. A producer gets its own row with the look-up that it makes after every seal anyway,
and does not send what is stored already. `ProducerBudget` bounds a vnode's tables to about 28 MiB as each entry is applied: a new name is refused, and a seal is paid for by forgetting the oldest numbers,
whose resends are told *unknown*. A vnode also takes at most 30,000 ranges. Sealed segments are outside the budget, since a seal cannot be refused; they take under 40 bytes each.

**Test:** `ProducerBudgetTest`.

**Cost:** `Produce`, `Open`, `Locate`, `FinishSeal` and the vnode's snapshot changed incompatibly. A topic takes at most 80,000 names and a vnode 90,000, where each range took 50,000.
A named producer's start and end may each take a Raft entry, which for Python's means every batch, and it makes one more each minute while it sends.
