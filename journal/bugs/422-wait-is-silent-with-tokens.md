# 422: with access tokens, a wait raised no alert and looked like a dead cluster

**Fixed.** After a power cut with one broker absent, the others [serve only the bootstrap token](410-revocation-lost-by-a-restore.md). `keel cluster status` and `give-up` took that refusal for silence, and said that no broker answers.
`/metrics` refused Prometheus's token, so `KeelWaitingForBroker` could not fire.

A client now passes the refusal on, which says to use the bootstrap token. `/metrics` answers with the condition `waiting` alone, as it does in a minority.

Tests: `ForgottenRevocationTest.anOperatorWhoseTokenIsInDoubtIsToldToUseTheBootstrapToken`, and `HttpAuthorizerTest`.
