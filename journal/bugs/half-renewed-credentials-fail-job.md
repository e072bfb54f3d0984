# Half-renewed credentials failed a job

Found by a tester, a model, in release 0.8.0.

**How it showed.** Three `aws configure set` commands, a second apart, failed a running job with `InvalidToken`.

**Cause.** Only `ExpiredToken` was waited out.

**Fix.** With a credentials file, every refusal that blames the keys is. Exports and backups share that code. The answer to a HEAD has no code, so it is not waited out.

**Test.** `s3/half_renewed_credentials_fail_job`.

**Cost.** A file with wrong keys is reported only after the retries.
