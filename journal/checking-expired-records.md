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
price: a gap goes unnoticed if nothing that the reader got later is known to follow the missing record, and a limit on size
is checked only roughly, with 256 bytes allowed for each record's overhead.

**A wrong guess** was that anything old enough could lie before "the earliest". Dropping random records from the pages of
simulated histories showed that this also excused gaps in the middle of a first page: only 50 of 92 drops of expired records
from readers' pages were found, beside all 136 of kept ones. Now a start excuses nothing that follows a record received,
and 66 are found. The rest were not looked into one by one; dropping a reader's first record of a key is rightly no breach.
