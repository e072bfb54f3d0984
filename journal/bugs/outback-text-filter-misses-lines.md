# A text filter missed fields with line ends

Found by a tester, a model. **It is fixed.**

**How it showed.** `/outback`'s `~FIELD:TEXT` missed a field with U+0085.

**Cause.** It became an expression between two `.*`, and Java's dot stops at line ends.

**Fix.** Those dots match every character.

**Test.** The case `outback-text-filter-misses-lines`, which shows the bug on 0.8.0.

**Cost.** None.
