# A delete at a node whose disk hung stopped its table

Found by a tester, a model.

**How it showed.** An `/outback` delete or correction at a node that had been given up for its hung disk got no answer, and all posts to the table waited 27 to 29 s.

**Cause.** It took its place in the table's order, and then wrote its list to that disk. Uploads and large posts ask first whether the disk hangs.

**Fix.** It asks too, and answers 503. A node that is paused during a removal, or whose disk begins to hang just then, still holds the table until its pin lapses, and one with a full disk still answers 503.

**Test.** The case `delete-at-hung-node-stops-table`.

**Cost.** None.
