# A read window that grows

## The problem

When a firehose saturated the brokers, deliveries fell far behind acknowledgments. Timing each state of a stream showed why. A turn of the
data loop takes 4 MiB from producers. A stream that was behind got 512 KiB in about four turns, and had a window of 1 MiB.

## What was tried

`firehose-short` at twice its rate, with three brokers on one core of a virtual machine. Five machines, whose speeds differ. The figure is the
largest number of records that were acknowledged and not yet delivered. The rivals were switches in one build, and are in no commit.

| | Thousands |
|---|---|
| Before, ten runs | 708 to 1,501 |
| Queueing for the next read a turn sooner | 703 to 1,243 |
| That, and a window of 4 MiB | 620 to 1,264 |
| A window that grows to 4 MiB, and reads of 2 MiB | 138 to 545 |
| **A window that grows to 4 MiB, and reads of 1,000 KiB** | 318 to 541 |

At the plain rate on eight cores, the p99 was 8.2 to 13.8 ms before (seven runs), 8.2 to 17.8 ms with reads of 2 MiB (seven), and 8.4 to 13.2 ms with
1,000 KiB (four). That is weak evidence, but the smaller read gives up little. `history` showed no difference beyond its noise.

The window grows only as the application takes records, or each short read over HTTP would have had 4 MiB sent to it.

## Limits

Readers are not given priority, and nothing slows producers for their sake. A client whose own loop is saturated by its producers still reads slowly:
with the load generator short of cores, streams spent nine tenths of their time waiting for it, and a larger window did not cure that.
