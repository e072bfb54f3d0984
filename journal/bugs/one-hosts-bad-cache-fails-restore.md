# One machine's misreading failed every restore

A tester, a model, found it.

**How it showed.** A cache flipped a bit for one of four machines. Each restore called the sound index damaged.

**Cause.** Damage that any node reported was thrown, whatever the others had read.

**Fix.** A node now reports the number of the damaged index. That counts only if no node has read a sound one with that number or a higher one, so old mounts still cannot hide it.

**Test.** The case `one-hosts-bad-cache-fails-restore`.

**Cost.** None.
