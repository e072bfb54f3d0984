# Long lists hang on a node whose disk hangs

Found by reading, as what [the fix for look-ups](hung-disk-hangs-lookups.md) left.

**How it showed.** Two requests for a list of over 64 KiB got no answer, and `/metrics` then got 503.

**Cause.** Such lists wait on the disk while they are sent, and these two kept both turns for lists.

**Fix.** A node whose disk hangs sends them from memory, as it does when the disk is full.

**Test.** The case `hung-disk-hangs-long-lists`.

**Cost.** On such a node, a slow client holds a turn for lists.
