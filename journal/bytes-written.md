# Bytes written, by cause

## The problem

`tidewater-one-machine` wrote 39 GB for 2.7 GB of records, where three copies need 8. The aim was half of that, with no longer path to an acknowledgment. **It was not reached.**

## The measurement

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
