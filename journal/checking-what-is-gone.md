# Expired records are checked without positions

**The problem.** The checker gave each record a position from the final audit. With retention on, or a topic deleted, the
audit lacks the oldest records, so they all looked lost, and runs had to leave retention off. That hid a reader's being
carried silently past deleted records.

**Options.** None was measured; they differ in what they can find, and in false alarms.

- Have a witness follow each topic from its start. A fault that lasts longer than the retention leaves a hole in what it saw.
- Rebuild the lost prefix from readers' fragments and the times of produces. Records that overlapped, and that nobody read,
  have no one place, and a wrong guess reads as a gap.
- Count positions from the first record that is kept, and judge the others by what clients could tell: a record that surely
  lies before one that was received must have been received too, or be behind the start, or have been skipped on request.

**The choice** is the last. The rules by position needed no change, since a skip never goes beyond the final floor. Its
price: two expired records of different producers that overlapped in time may be read in different orders unnoticed, and
a limit on size is checked only roughly, with 256 bytes allowed for each record's overhead.
