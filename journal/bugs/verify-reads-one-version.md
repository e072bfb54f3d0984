# `verify` passed with a rotten older version

Found by a tester, a model, in release 0.8.0.

**How it showed.** `verify t` exited 0 while a copy of version 1 was rotten. The loss of the other holder then lost that version.

**Cause.** It opened only the current version.

**Fix.** Without `@N` it goes through every kept version, and reads each shared segment once. That alone did not end the case: `verify` found the damage, but `versions` showed two copies until the node's next heartbeat, so an operator could still be told that all was well. So `verify` now waits up to 5 s for the leader to stop counting a copy that it has found bad. Datasets still have only the nodes' own checks.

**Test.** `tests/cases/copies/verify_reads_one_version.py`.

**Cost.** `verify` takes longer by each segment that only older versions have.
