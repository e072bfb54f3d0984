# Wrong usage leaves the last report in place

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** `submit --shared "" --report FILE` exited 2, and FILE still said `committed`.

**Likely cause.** The file is emptied only after the parser has accepted all options.

**Not yet tried.** It could be emptied as soon as `--report` is parsed.

**Test.** The case `empty-option-keeps-old-report`, expected to fail.
