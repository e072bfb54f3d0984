# Two stale witnesses overrule a sound listing

Found by a tester, a model, in [the fix for a stale lister](stale-leader-mount-fails-shared-job.md). It was never released.

**How it showed.** n0 and n1 of seven machines lacked the mount. Every `--shared` job failed, and the log blamed the sound leader (3 of 3).

**Cause.** The first two machines were the only witnesses, and one of them listed next.

**Fix.** Every machine is a witness, and the next lister is one of the majority. A mere plurality decides nothing: while files arrive, each sound machine has its own view and the stale ones agree.

**Test.** The case `two-stale-witnesses-fail-shared-job`.

**Cost.** Every machine walks shared input once more, at the same time as the lister. That takes about 2 KB a machine of the byte bound.
