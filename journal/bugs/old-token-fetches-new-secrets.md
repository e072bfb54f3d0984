# The old token could fetch the new secrets during a rotation

Found by a tester (a model).

**How it showed.** A stray copy of the folder ran `cluster sync` before `--finish`, and kept full control.

**Cause.** Nodes gave the bundle to any valid token.

**Fix.** They give it, and take changes, only for the latest token. A node that asks with an older one is sent the bundle at its address in the cluster file. `rotate` first notes the token that it offers in its own folder, so that it can be repeated after a kill. Edits that a thief made before the rotation still stand, so the manual says to check the file.

**Test.** `tests/cases/tokens/old_token_fetches_new_secrets.py`.

**Cost.** Clients' folders must be copied during a rotation, where `cluster sync` used to do.
