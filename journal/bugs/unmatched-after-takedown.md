# `unmatched` was wrong after a takedown, and marked exact

**Found by** independent testing of 0.6.0, by a model. A night with a new `--remove` list reused files whose keys a takedown had dropped, and said that none of them matched.

**Cause.** Reused files are matched through the base's stored keys, which lack those.

**Fix.** Such a night reads all files and compares keys, and its report says why. Marking the count inexact was cheaper, but the check for CR line ends rests on the same matches.

**Test.** `tests/cases/takedowns/unmatched_after_takedown.py`.

**Cost.** That night reads all of its input.
