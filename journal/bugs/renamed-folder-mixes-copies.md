# Renamed folder mixes copies

Found by a tester, a model. **It is open.**

**How it showed.** If machines have their own copies of the input, and a folder with files of the old sizes and times is renamed into place during a `--shared` job, it commits a mix of both with exit 0.

**Cause, by the tester's reading.** src/input/listing/listing.cpp:53-68 and 127. `has_newer_link` looks only at symbolic links. Renaming a folder leaves its files' times of change old, so they pass for copies.

**Fix.** None yet.

**Test.** The case `renamed-folder-mixes-copies`, which is expected to fail.
