# A mixed load takes nodes past `--memory`

Found by a later tester, a model. **It is open.**

**How it showed.** Five clients worked on four nodes of 64 MiB, while one machine was killed four times. Nodes peaked at 66 to 76 MiB. Without the kills, the peak was 63.7 MiB.

**Likely cause.** Not found. The peak rises with each kind of work. A guess is that uploads, exports, reads and repairs all draw on the fixed share in `node/limits.h`, which nothing enforces.

**Test.** The case `mixed-load-passes-memory`, which is expected to fail, and can miss.
