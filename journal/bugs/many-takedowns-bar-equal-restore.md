# Many takedowns barred a restore with as much memory

Found by a tester, a model.

**How it showed.** At `64M`, a table with 1,600 takedowns with long reasons worked and was backed up. A new cluster of that size refused to restore it, and its leader passed `--memory`.

**Cause.** All takedowns travelled in the job's plan, which the leader holds three times, and then in one write.

**Fix.** That of [many-takedowns-break-restores-bound](many-takedowns-break-restores-bound.md): each is staged as a record of its own, and the plan only counts them.

**Test.** The case `many-takedowns-bar-equal-restore`.

**Cost.** None beyond that fix's.
