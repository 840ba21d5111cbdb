# 71. 254 streams exhausted the heap, since each kept the frame that opened it

**Showed:** Each `Subscribe` was padded to 15 MiB with an unknown field.

**Found by:** the reviewer of security, for the first list.

**Cause:** A stream keeps its request, whose signature was a slice of the frame's array.

**Fix:** In a client's frame, bytes that are less than half of the frame are copied. So nothing that a broker keeps of any request holds more than twice its size. A signature has at most 64 bytes.

**Test:** `ClientInputTest`, which replaces `PaddedSubscribeIT`.

**Cost:** a copy of the records of a very small batch.
