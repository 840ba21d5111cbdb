# 321. `keel certs` replaced a broker's files with a certificate that no CA had signed

**Showed:** with the old CA and then the new one in `ca.pem`, as while a CA is being replaced, the command succeeded. Its certificate named the old CA, and bore the new key's signature.

**Found by:** a reviewer, by reading.

**Cause:** it took the file's first certificate for that of `ca-key.pem`.

**Fix:** it takes the one that verifies the key's signature. If there is none, it says so, and writes nothing.

**Test:** `CertificateDirectoryTest`.

**Cost:** none.
