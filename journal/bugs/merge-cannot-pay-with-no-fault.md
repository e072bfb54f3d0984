# With no fault, a merge failed every time: "the bound cannot pay"

**Found by** independent testing of 0.6.0, by two models.

**How it showed.** Removing one key from a table with long splitters failed after 0.55 MB of a bound of 193 MB, and so did every retry. So did a small
merge after `-u` had dropped much, and a merge of keys that the table had already.

**Cause.** A job that only adds keys cannot start from scratch, so it kept its base's ranges even if it could not afford them. With removals, or after `-u`,
nothing was proven of the base's D. The surplus was then negative from the start, so no range could fund itself, and a prepaid one starved. Two smaller
mistakes made that likelier: the text model took its share before the ranges, and the planner left out the base's slices, which the budget counted.
An [earlier fix](../starved-updates.md) took the lightest ranges first, and was only likely to work. It is gone.

**Fix.** No plan goes ahead that its worst case does not fit. A merge that cannot afford its base's ranges takes these steps, until it can:

| Step | What it frees |
|---|---|
| The holders prove the prefixes of the keys that stay (`leader/base_proof.h`) | 15/8 of them. A holder that updates its own range sends none of those keys, so their heads need no share |
| It does without a text model | Up to a quarter of the planner's budget |
| It joins the base's ranges in twos, fours and so on, and sorts them anew | The rest. This is for a table that has little D left, as when nearly all is removed |

**Not chosen.** The base's D less three times the removed bytes is no lower limit, since a listed key may have any number of copies, and a prefix may take any number of keys.

**Tests.** The cases `takedowns/one-takedown-stops-every-night` and `nights/merge-of-known-keys-cannot-pay`, `tests/test_tight_merges.py`, `update_plan_test.cpp` and `job_budget_test.cpp`.

**Cost.** With removals, the proof reads part of the base once more, and each holder fetches the whole list. Joining rewrites the table. Neither was timed.
Stored plans have two more fields, and the messages that name a base's segments have changed.

**Very many ranges.** Even a joined plan must name each of the base's segments to its holder, as must the proof. Whole names were priced at 26 bytes on each of up to five trips, so a merge that removed nearly all of a table with over 1,000 ranges a node could not pay.
Lists now take two or three bytes a name (`protocol/segment_names.h`), and `update_plan_test.cpp` fits 10,000 ranges a node.

**What is left.** Well beyond that, such a merge still fails, within the bound. A holder cannot find the segments by a rule: a version shares those of earlier jobs, and only the leader knows which of two holders is to serve each.
