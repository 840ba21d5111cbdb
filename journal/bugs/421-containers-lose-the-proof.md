# 421: containers on one host lost the continuity proof

**Fixed.** Files in a run directory were named by the data directory's path. Under Compose all brokers have one path and one run directory, so a proof's owner and its holder had the same file.
At its second stop the owner deleted that file, and the holder wrote the proof to the deleted one, which it still had open. With a third broker down, the cluster then waited for an operator. Nothing was lost.

The names now depend on the broker's id too.

Test: `RealRunDirectoryTest`.
