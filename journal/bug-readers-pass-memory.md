# 300 readers take a node of 64 MiB to over 200

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** There was no job and no fault.

**Likely cause.** Each reply of up to 1 MiB waits in its connection's outbox, and no budget counts clients. Smaller pages alone would not bound it, since a block is the least that can be sent.

**Test.** The case `readers-pass-memory`, expected to fail.
