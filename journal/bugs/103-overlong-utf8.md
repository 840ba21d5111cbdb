# 103. HTTP took overlong UTF-8, and stored other bytes than were sent

**Showed:** the bytes `E0 80 AF` in a record's text were acknowledged, and stored as `/`.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the JSON parser does not check that a character has its shortest form. It is a sibling of [35](35-header-name-altered.md).

**Fix:** a body must be well-formed UTF-8, or it is refused with `BAD_REQUEST`.

**Test:** `JsonBodyParserTest`.

**Cost:** one more pass over each body.
