# Kept versions hold a removed key on the disks

Found by a model, as the rest of [removed-keys-stay-on-disk](removed-keys-stay-on-disk.md).

**How it showed.** Just after a first night, two merges removed a key each and the next added one. The last two versions were kept, and neither had the second key, but its whole file stayed.
A tester saw the same with `--keep 3` and a removal every night: the variant `nightly` of `removed-keys-stay-after-next-merge`.

**Cause.** The third delta was merged with the second, so the two versions share no layer above the first. Merges stop at the lowest delta that removes a key, but not at later ones.
Appends do not end it, since the last job's version stays kept beside them.

**Fix.** From a range's second unpurged removal on, no merge passes a layer that a kept version names. The kept versions then form one chain, and the oldest becomes the new whole file. Layers that no version names are still merged, so steady `/delete`s cost a layer for each kept version, and not for each delete.

**Options that lost.** To rewrite each version would store a range once for each of them. To write the whole file anew without the keys that all versions lack, and renumber every delta above it, has no limit, but needs all of those files replaced at once.

**What is left.** A stack of over ten layers is merged as before. Without that limit, quick commits reached the cap of 16 before the background had merged the lower layers, and a commit then merged all deltas at once. So the keys can still stay with `--keep` above 7, or after a burst of removals in one range. That is the open case `many-kept-versions-hold-removed-key`.

**Test.** The case `kept-versions-hold-removed-key`, the variant `nightly` of `removed-keys-stay-after-next-merge`, and `compaction_test.cpp`.
