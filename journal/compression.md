# Compression

## The problem

Events are mostly JSON, and were stored and sent as they came. But a feed's batch is usually one record, which gains nothing by itself, and some records do not compress at all.

## What was built

zstd at level 1, from `zstd-jni`, in two places: [a producer's large batch, and a sorted file's block](../docs/storage.md#compression). Neither is on the path of a small record's acknowledgment.

Compressing every large frame in the transport was set aside without being built. A batch would be compressed again for each follower and each reader, on the data loop, and the journal would gain nothing.

## Numbers

[`CompressionCosts`](compression/CompressionCosts.java) packs ships' position reports of 329 bytes, each with a random id, and records of random bytes. Times are the thread's CPU time on a
very busy machine, and only indicative ([raw](results/compression.csv)).

| Records | JSON: bytes | Ratio | Compress, µs | Decompress, µs | Random: attempt, µs |
|---|---|---|---|---|---|
| 3 | 986 | 2.2 | 14 | 9 | 1.1 |
| 7 | 2,300 | 3.2 | 17 | 12 | 1.2 |
| 25 | 8,214 | 4.5 | 27 | 17 | 2.2 |
| 100 | 32,857 | 5.3 | 86 | 42 | 6.4 |
| 1000 | 328,556 | 5.6 | 958 | 449 | 1.6 |

A sample of 256 bytes turns random input away, at the cost of a few cache misses whatever its size. `CompressionTest` shows both places on a cluster: what a producer sends in large batches,
and what a sorted file keeps of batches of one record, are each under a third of the events' size.

## Limits

- A batch that would shrink over 32 times is sent plain, so that no small request can make a broker or a reader inflate much.
- A merge decompresses each block and compresses it again.
- Batches that stay in a retained journal file are compressed only if their producer did it.
- Tests that filled disks with one repeated letter stopped filling them. They now use `Incompressible` values of the same lengths.
- The reserve grows with the bytes written, so with compression a young broker's stayed under the space that is kept from new topics, and a split was refused.
  That space is now at most half of the reserve.
