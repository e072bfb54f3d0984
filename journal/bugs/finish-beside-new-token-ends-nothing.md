# `rotate --finish` could report success and end nothing

Found by a tester (a model).

**How it showed.** Tokens were created while it ran. It exited with 0, and every node still accepted the old token.

**Cause.** A command that had been overtaken looked for its change by the text of the cluster file, which two changes of secrets at one revision share. It took the other's for its own.

**Fix.** A bundle lists the checksums of the whole bundles that it was made from. Commands go by those when they retry, install and check the nodes. `--finish` also checks that the rotation is closed before it says so.

**Test.** `tests/cases/tokens/finish_beside_new_token_ends_nothing.py`.

**Cost.** A bundle grows by up to 2 KiB. Those of earlier releases lack the list, and open as before.
