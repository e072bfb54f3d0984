# One flipped bit in a host's record damaged every host's key

**How it showed.** Found by a later tester (a model). A bit of `secrets/installed` flipped on one host. A plain `cluster sync` wrote the damaged key to all hosts, and the cluster did not start again.

**Cause.** A bundle's checksum was compared, but never computed again.

**Fix.** It is computed whenever a bundle is read or installed. A damaged record counts as none, so the host goes by its files until it is sent a sound one.

That checksum names the files, so it cannot cover the ancestors, the former keepers or `confirmed`. A stored bundle now has a *seal* over those. One without a seal is of an earlier release.
Nor was the bundle checked that a keeper had only accepted, though the next command builds on it. A damaged one now counts as forgotten, which the quorum allows for.

**Tests.** `tests/cases/catalogue/damaged_record_spreads.py`, and `ConfigBundle.NoFlippedBitOfAStoredBundleGoesUnseen`.

**Cost.** None measured.
