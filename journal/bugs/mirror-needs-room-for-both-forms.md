# A mirror needs room for both forms of a table

Found by a tester, a model, as the rest of [mirror-without-room-never-ends](mirror-without-room-never-ends.md). **It is open.**

**How it showed.** The disks had room for the spread table, and for the mirrored one, but not for both. The mirror failed for want of space, with a clear error. The table stayed whole, and safe from the loss of one machine.

**Cause.** Every run has keys of every range, so none can be deleted until the last range is mirrored.

**Fix.** None was built. Punching holes in the runs as their ranges are mirrored would free the space, but a run is checked whole against its checksums, so it needs a stored record of its holes that survives a power cut. Deleting the runs first would leave
ranges with one copy.

**Test.** The case `mirror-needs-room-for-both-forms`, which is expected to fail.
