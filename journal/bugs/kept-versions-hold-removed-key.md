# Kept versions hold a removed key on the disks

Found by a model, as the rest of [removed-keys-stay-on-disk](removed-keys-stay-on-disk.md). **It is open.**

**How it showed.** Just after a first night, two merges removed a key each and the next added one. The last two versions were kept, and neither had the second key, but its whole file stayed.
A tester saw the same with `--keep 3` and a removal every night: the variant `nightly` of `removed-keys-stay-after-next-merge`.

**Cause.** The third delta was merged with the second, so the two versions share no layer above the first. Merges stop at the lowest delta that removes a key, but not at later ones.
Appends do not end it, since the last job's version stays kept beside them.

**Fix.** None was built. To rewrite each such version would store a range once for each of them. To stop merges at every delta that removes a key would give readers a layer for each `/delete`.
A fix must write the whole file anew without the keys that all versions have removed, and renumber the positions in every delta above it.

**Test.** The case `kept-versions-hold-removed-key`, which is expected to fail. It had one removal at first, and that form is [fixed](removed-keys-stay-on-disk.md).
