# A run's digest loses a node's kept hashes

Found by a model, when an existing test failed. No release had it.

**How it showed.** After an appended night, nodes logged `hashes_not_kept`, and the next rewritten night sorted all its keys.

**Cause.** A source's last file was always searched for dropped hashes, since a run had no records in that section. Runs then gained a digest there.

**Fix.** A file with a run's digest is not searched.

**Test.** `tests/test_sifted_nights.py`.

**Cost.** None.
