# A slow read of repeated keys gave keys that were taken down

Found by a model that tested [the fix for downloads](download-outlives-takedown.md).

**How it showed.** A table had 500 keys, each 2,000 times. A download and a `cat` gave its last key 50 MB after it was taken down.

**Cause.** The guard looked after each 32 KiB of keys, and counted a key once whatever its copies.

**Fix.** It [checks each piece of lines as it leaves](slow-cat-outlives-takedown.md).

**Test.** The case `repeated-keys-outlive-takedown`.

**Cost.** No more than that fix's.
