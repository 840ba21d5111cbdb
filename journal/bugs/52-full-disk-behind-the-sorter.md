# 52. A disk that was filled while its sorter was behind could never be emptied

**Showed:** something else filled the device just after a burst. Ten minutes after every topic was deleted the broker had freed nothing, nor after a restart.

**Found by:** the reviewer of the admitted limits, for the first list.

**Cause:** only a checkpoint frees a file, and it needs every record sorted. More could be unsorted than the reserve held, and the reserve grew only once a second. Raft's writes then used up the rest.

**Fix:** an append is admitted only once the reserve holds twice all that is unsorted, itself included. The reserve grows at once, and somewhat ahead. It gives the excess back when the device is nearly full. A sort that finds no space ends the compaction that may have taken it.

**Test:** `FullDiskBehindTheSorterTest`, which now fills each disk as the burst reaches its journal. Four of its eight runs failed without the fix.
Three real brokers, each on a tmpfs of 1.5 GB that was filled during a burst, were run by hand, and one was killed meanwhile. Each deletion freed its space within 25 s, and another topic kept its records.

**Cost:** a reserve of up to about 300 MiB after an overload, where it was 64, written once. A new broker's first burst waits for it. The reserve counts as free, so the disk holds as many records as before.
