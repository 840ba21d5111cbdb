# Files that an interrupt cannot close

**Problem.** Several loops share a file, and a failed write or flush stops the broker. The JDK closes a `FileChannel`, for
everyone, when any thread that uses it is interrupted.

**Options.** Only the last was built (4de3867), and nothing was timed against it.

- *Clear the interrupt before each call.* It does not help with one that arrives during the call.
- *Reopen the file.* A deleted file cannot be reopened, though its readers may go on; and an error from a flush that was
  cut short could be lost.
- *`RandomAccessFile`.* It has one position, so readers would queue behind the writer, and it offers fsync only.
- *`AsynchronousFileChannel`, with an executor that runs on the caller's thread.* Positional reads and writes, fdatasync,
  no further thread, and it ignores interrupts. It costs one small future for each call.

Transfers are cut into 256 KiB, because the JDK copies a heap buffer through a direct one of the same size and keeps that
for the life of the thread.
