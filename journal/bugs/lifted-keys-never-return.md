# After a `lift`, every night lacked the keys

**Found by** independent testing of 0.6.0, by a model. A merge was queued behind an upload, and a takedown was added between them. After the lift, each `submit` reused the merge's files, and so lacked 5,000 keys.

**Cause.** Reuse was judged from the takedowns of the last job alone. A job that builds on a base inherits the base's gaps, but did not always have its takedowns.

**Fix.** A version's list of files records every takedown that may have dropped keys of them: its job's, and those in the base's list. Reuse is judged from that list alone (`src/leader/base_files.cpp`), and jobs no longer inherit takedowns.
A list that an earlier release wrote is [not reused](upgrade-keeps-misread-input.md). So a table that was shortened heals at its next `submit`, which compares keys.

The first idea was to fix a job's takedowns when it starts. That would make a merge drop keys for good under a takedown that came after it was accepted.

**Test.** `tests/cases/takedowns/lifted_keys_never_return.py`, and `test_a_table_that_lacks_the_keys_of_a_lifted_takedown_heals` on what 0.6.0 stored.

**Cost.** A new field in a record.
