# Kept versions hold a removed key on the disks

Found by a model, as the rest of [removed-keys-stay-on-disk](removed-keys-stay-on-disk.md). **It is open.**

**How it showed.** Just after a first night, one merge removed a key and the next added one. Both versions were kept, and neither had the key, but its whole file stayed.

**Cause.** The second delta was merged with the first, so the two versions share no layer above the whole file. Merges stop at the lowest delta that removes a key, but only once the whole file is a minute old, and not at later ones.

**Fix.** None was built. To rewrite each such version would store a range once for each of them. To stop merges at every delta that removes a key would give readers a layer for each `/delete`.
A fix must write the whole file anew without the keys that all versions have removed, and renumber the positions in every delta above it.

**Test.** The case `kept-versions-hold-removed-key`, which is expected to fail.
