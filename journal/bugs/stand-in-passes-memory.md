# A keeper that stood in for the leader passed its memory

Found by a tester, a model.

**How it showed.** Without a leader, look-ups in many kept versions took a keeper of 64 MiB to twice that.

**Cause.** Each version got its own copy of the layers and bounds that the leader shares between them.

**Fix.** The keeper shares them too.

**Test.** The case `reads/stand_in_passes_memory`.

**Cost.** None.
