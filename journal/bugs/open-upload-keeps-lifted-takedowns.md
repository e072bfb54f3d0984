# An open upload kept all lifted takedowns of its table

Found by a tester, a model. It came with [the fix for a lift during an upload](lift-during-upload-commits-half.md), and is in no release.

**How it showed.** While a pipe was open, a block list was replaced 17 times, and the leader's memory was full.

**Cause.** Any upload counted as applying every takedown of its table.

**Fix.** It keeps only those of the version that it was offered.

**Test.** The case `open-upload-keeps-lifted-takedowns`.
