# 135. Python's and Node's commit said that records would come again, though an earlier commit may have covered them

**Showed:** a commit raised, the member polled on and lost its keys, and the next commit returned false. If the first had taken effect its records never came again, and a caller that bills after its commit missed them.

**Found by:** a developer or a reviewer of the fixes; which was not recorded.

**Cause:** the broker's refusal speaks only of the last cursor, and the client took it for all records since the last success.

**Fix:** the client remembers a commit whose outcome is unknown. If the cursor has moved since, the loss of the keys is reported as unknown.

**Test:** "A commit is not false if an earlier one may have covered some of its records", in `test_progress.py` and `progress.test.js`.

**Cost:** none.
