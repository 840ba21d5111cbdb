# 259. After a power cut, deleted files came back onto a full disk, and the broker could not start

**Showed:** in `simulate`, seed 7066400, with the fix of [239](239-reserve-used-up.md). Two brokers of three gave up their whole reserves at the start, and still had no space for their identity files.

**Found by:** the simulator, while 239 was fixed.

**Cause:** a deletion was durable only with the next flush of the directory, which an idle broker never makes. Something else had taken the space of nine journal files, and the power cut brought them back.
It was seen only in the simulator. A file system that reuses no block before its freeing is durable cannot do this.

**Fix:** while the device is nearly full, `ReservedDisk` flushes the directory within a second of a deletion.

On the simulator a power cut within that second can still do it, but that is no bug of a broker's. The failure needs the files to hold more bytes than the device has, so that giving up the reserve frees nothing.
A real block has one owner. If the deleted file comes back, the neighbour's claim to its blocks has gone, and the reserve frees as much as ever.

**Test:** `DeletedFilesTest`.

**Cost:** at most one fsync a second, on a nearly full device.
