# Bytes written, by cause

## The problem

`tidewater-one-machine` wrote 39 GB for 2.7 GB of records, where three copies need 8. The aim was half of that, with no longer path to an acknowledgment. **It was not reached.**

## With sorted runs

One run of the whole workload wrote **24.9 GB, against 37.7 at e470320** ([raw](results/bytes-written-one-machine.txt), [script](bytes-written/by-cause.sh)). That is a third less.

| Cause, on all twelve brokers | GB |
|---|---|
| Journal: records and their headers | 10.2 |
| Journal: Raft entries and snapshots | 0.9 |
| Journal: padding and widening 752,000 writes to pages, and units' headers | 1.7 |
| [Sorted runs](sorted-runs.md) and their indexes | 9.9 |
| Merges | 0.2 |
| Filling new journal files with zeros | 1.5 |
| Checkpoints and the reserve | 0.3 |
| Not attributed | 0.3 |

- Two writes of three copies are 20 GB by themselves, so halving needs one write, which [was set aside](sorted-runs.md).
- The run is too short for most files to fill. A broker here has about 5,000 segments, so a longer run would probably copy full files for their short blocks, a third write.
- **That p99 is no worse was not shown.** It was 158 ms against 17.6, and events for each core 4,892 against 5,987. The host withheld 449 s of CPU from that run and 10 s from the old commit's, so the pair must be run again.

The rest of this entry is about the design before sorted runs.

## The first measurement

A quarter of that workload on three brokers, with no fault, so each broker has its usual load. It ran once, with [compression](compression.md), which gains nothing on the workload's random values.
A throwaway patch counted each write by its caller ([raw](results/bytes-written.txt)). One broker, whose batches held 835 MB of records:

| Cause | MB | For each byte of records |
|---|---|---|
| Journal: records and their headers | 954 | 1.14 |
| Journal: Raft entries and snapshots | 101 | 0.12 |
| Journal: widening 40,000 writes to blocks of 4 KiB | 164 | 0.20 |
| Sorted files | 936 | 1.12 |
| Merges | 749 | 0.90 |
| Filling new journal files with zeros | 302 | 0.36 |
| The reserve file | 112 | 0.13 |
| Checkpoints and catalog files | 24 | 0.03 |
| All | 3,342 | 4.0 |

The machine was heavily overloaded, so each broker made only about 230 fsyncs a second. Widening costs 4 KiB for each, so it is larger on an idle machine. The file system's own writes were not counted.

## What follows

- The journal and the sorted files alone are 2,155 MB, over half of the total. Halving needs small records to be written only once, and a reader of one segment's history would then pass over every other segment's records.
- The zeros and the reserve are written once in a broker's life, since journal files are reused.
- The merges are what keeps [the number of files](storage-after-a-year.md) down. An old record is merged once more.
- Compression shrinks the sorted files and the merges, which are half of the bytes, for records that do compress.
