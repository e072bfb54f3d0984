# A recent job's report can lose a few KB when the leader goes

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** Seven reports shrank by 2 to 3 KB in 30 faults, with `unknown` empty. The case shows it in about one run of five.

**Likely cause.** `read_report` shows bookkeeping that is only in the leader's meter, and is stored once the deletions have ended.

**Not yet tried.** It could be shown only once it is stored, and the next leader could name the last in `unknown`.

**Test.** The case `fresh-report-shrinks-after-leader-change`, expected to fail.
