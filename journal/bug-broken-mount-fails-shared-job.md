# One node's broken mount fails every shared job

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** So does one node's stale S3 key.

**Likely cause.** Trouble that belongs to one node is taken for the input's fault.

**Test.** The case `one-broken-mount-fails-shared-job`, expected to fail.
