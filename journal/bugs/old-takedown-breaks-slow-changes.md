# An old takedown broke off a slow client's changes

Found by a model that tested [the fix for spooled look-ups](spooled-lookup-outlives-takedown.md), which caused it.

**How it showed.** A table had a takedown that its last night had applied. A slow client's `GET /changes` of 3 MB was broken off with "the takedowns changed" after an append, though none had.

**Cause.** The sender made a watch of its own from the answer's summary. That of changes has a checksum in place of a job, so the leader took all takedowns in force for new. The answer was then made again, from the current version, and differed.

**Fix.** The sender keeps the watches of the tables that were opened. An answer of whole keys is no longer made again: each piece is checked as it leaves, so it fails only at a key that is hidden and unsent.

**Test.** The case `old-takedown-breaks-slow-changes`.

**Cost.** None known. Not timed.
