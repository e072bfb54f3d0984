# Long splitters took the leader past its memory

Found by a tester, a model, in release 0.8.0.

**How it showed.** Merges of keys that shared 900 KB took a node past `--memory 256M` after about 50, and later ones failed.

**Cause.** Only a first night limited the bytes of its splitters. Each merge could add more.

**Fix.** Later nights keep the same limit, a 64th of `--memory`, and at most 16 MiB. A splitter that adds up to 128 bytes is always allowed. After 70 merges the highest peak was 115 MiB. A table of 0.8.0 that is over the limit keeps its splitters, and gets no more long ones.

**Test.** `tests/cases/jobs/long_splitters_pass_leaders_memory.py`.

**Cost.** Beyond the limit, keys that share a long stem stay in one range.
