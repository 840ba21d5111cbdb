# Compiling the codec

**Problem.** The codec [derived from the records](records-as-schema.md) called every accessor through a method handle that the JIT could not
see through, boxed every number, and built an array for every record that it read. In a profile of `coordinator-stampede` it was a quarter
of the control loop, and on `tidewater-slice` over a fifth of the data loop.

**Options.** Only the last was built.

- *One composed method handle for each record.* Each new shape of handle spins classes at run time, which the command line would pay for at
  every start. And a loop over fields in any order cannot keep them in locals.
- *An annotation processor.* It costs nothing at run time, but every module that has a record would need it in its build.
- *A hidden class for each record, written with ASM* (b00e7f9). `RecordCompiler` writes the two methods that one would write by hand. The
  shapes of lists, maps and sealed types stay ordinary code, and the class holds them as constants.

The same commit writes a value from its end to its start. A message's length is then known when it is needed, so nothing is measured or
moved, and a caller may take the bytes where they lie. The format is unchanged.

**Measured** with a throwaway loop of two million, in CPU time of the one thread, on a shared machine, once. Each frame gave the same bytes
before and after.

| Frame | Encode, ns | Decode, ns | Bytes allocated to encode, and to decode |
|---|---|---|---|
| a commit | 673 → 206 | 757 → 397 | 392 → 200, 1,320 → 680 |
| an answer | 105 → 62 | 82 → 65 | 80 → 56, 144 → 80 |
| a delivery of 256 bytes | 405 → 175 | 263 → 162 | 440 → 336, 392 → 160 |

**What it costs.** One more library, of 120 kB. With no archive of classes, the first use of those three frames rose from 126 to 180 ms of
CPU; the launcher's archive holds ASM's classes. The generated classes live in their records' packages, so `WireInput`, `WireOutput` and
`RecordField` had to become public.
