# A second `load` commits on damaged chunks that it never read

Found by a later tester, a model, as what [this fix](later-night-commits-unread-damage.md) leaves.

**How it showed.** Both copies of a chunk were damaged, and the same file was loaded again with one more. The load exited 0, `at_risk` was 0, and a job on the dataset failed.

**Cause.** A load trusted the leader's index for the chunks that it kept. Only a job's base was checked before a commit.

**The fix.** Before such a load commits, the leader has every copy of those chunks read (`leader/load_checks.h`), and the client asks again until they are. A copy that fails is set aside, and the client copies the other.
If both have failed, so does the load, and the next one stores all of its files.

**Tests.** The case `reload-commits-unread-damage`, and `test_a_second_load_replaces_the_damaged_copies_that_it_keeps`.

**Cost.** A load that adds to a dataset reads and unpacks both copies of all of it, and waits for the slowest holder. It was not timed. `Shortfall` has a new field.
