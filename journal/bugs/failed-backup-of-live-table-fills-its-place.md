# A failed backup of a live table filled its place

A tester, a model, found it.

**How it showed.** After one small append, a failed backup was written again beside its leftovers, and never fitted.

**Cause.** A span's receipt was named for its segments, so one new key voided it.

**Fix.** The receipt is named for the span's bounds and its base. The next try writes only the changes, on top of the earlier try's piece. Deleting that piece first would be simpler, but a rival may be just about to publish it. A span is still written anew if its bounds have changed, or if `--from-scratch` finds that it has lost keys.

**Test.** The case `failed-backup-of-live-table-fills-its-place`, and `test_failed_tries_are_built_on_unless_they_have_keys_that_must_go`.

**Cost.** A format: one backup can have several pieces in a chain. Release 0.8.0 would clear the lower ones away, so an index that lists such a backup starts with `PSBACK02`, which that release refuses.
