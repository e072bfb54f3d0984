# A correction during a drain stopped posts

Found by a tester, a model.

**How it showed.** During a drain, one `/delete`, or one post that replaced a line, stopped all posts to its table until the whole table had been copied.

**Cause.** Both submit a merge, and [only an append](drain-stops-posts-until-all-is-copied.md) could take over the ranges at risk that it leaves alone. The posts queued behind that merge.

**Fix.** These merges are now urgent, and an urgent merge that removes keys is treated as an append is: in sharing ranges, and in letting the version before it finish its copies (`is_live_edit`). Other merges still wait for all ranges, since their callers can.

**Test.** The case `correction-during-drain-stops-posts`, and its variant `deleted`.

**Cost.** The version of such a merge may have one of a range's two copies on the drained node. After the loss of a machine it [waits for the repair](append-commits-beside-single-copies.md).
