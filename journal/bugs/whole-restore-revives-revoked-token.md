# Whole restore revives revoked token

Found by a tester, a model. **It is open.**

**How it showed.** With read-only cluster folders, the manual's whole-cluster restore makes a revoked token valid again, with no warning.

**Cause, by the tester's reading.** such a node stores later secrets only in its data folder (src/catalog/config/agreed_config.cpp:115,131), which step 1 deletes. So "Keep the current cluster file and secrets" keeps those of the first day. Confirmed by the control. It is akin to the known several-machines-go-back, but follows a documented procedure that says otherwise.

**Fix.** None yet.

**Test.** The case `whole-restore-revives-revoked-token`, which is expected to fail.
