# Upgrade keeps refused page

Found by a tester, a model. **It is open.**

**How it showed.** An error page behind blank lines that 0.8.0 took as keys stays in the next night after the upgrade, with exit 0, though `--from-scratch` refuses it.

**Cause, by the tester's reading.** 018c1ad6 changed what is refused, but `kReadingRules` (src/job/planning/known_files.h:19) is still 1, as in 0.8.0, so the file is reused unchecked.

**Fix.** None yet.

**Test.** The case `upgrade-keeps-refused-page`, which is expected to fail.
