# A cut of 27 s fails `load --local`

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** The load failed well within `--patience`.

**Likely cause.** Not yet confirmed; the tester pointed at the storing of chunks.

**Test.** The case `local-load-fails-on-cut`, expected to fail.
