# Each view had its own copy of a takedown

Found by a tester, a model.

**How it showed.** One long takedown on a table of sixty views took a node of 64 MiB to 94 MiB.

**Cause.** Lists were shared only under one name, and the cache stored them without looking at its size.

**Fix.** Lists are shared by the hash of their takedowns. The cache stores another only while those that it has take under half of its room.

**Test.** The case `takedowns/views_copy_takedown_past_memory`.

**Cost.** Look-ups of a table whose list finds no room go to the leader.
