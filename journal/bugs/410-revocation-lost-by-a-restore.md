# 410: a restored disk let a revoked token work again

**Fixed.** Of three brokers, two saved a revocation while the third was down. One of the two was then restored from an earlier snapshot, and the other went down.
The restored broker and the third made a majority, and both accepted the token. The restart rule did not help, since a broker's list of tokens is in no Raft log.

A broker now keeps the count of its revocations in its run directory. A start that finds none, or another count, gossips that it is unsure until the root has answered it.
While the brokers are a majority only with one such broker, or one zone of them, they serve only the bootstrap token.

Making every start unsure was tried first. It failed `TokensAfterARestoreTest`, in which brokers that were only killed must serve tokens without the root.

Test: `ForgottenRevocationTest.ifItsDiskWasRestoredTheyServeNoTokenUntilAnotherIsBack`.
