# A large post to a hung node stopped its table

Found by a tester, a model.

**How it showed.** A node whose disk was known to hang took a large post and never answered, and the table's other writers waited a minute.

**Cause.** Posts lacked the check that uploads have, and held the table's queue.

**Fix.** That of [the slow append](slow-large-append-stops-small-ones.md). Such a node also refuses a large post at once.

**Test.** The case `appends/large_post_to_hung_node_stops_table`.

**Cost.** None of its own.
