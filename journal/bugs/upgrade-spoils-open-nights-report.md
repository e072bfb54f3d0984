# A night that was open during an upgrade had a wrong report

**Found by** a tester (a model). It lacked the lines that were dropped from reused files, and called their listed keys unmatched.

**Cause.** The check of [reading rules](upgrade-keeps-misread-input.md) also hid the base's list from a job that had reused it already. And such a job stamped today's rules on files that an earlier release had read.

**Fix.** Only the choice to reuse asks for the rules. A job's input records the rules that it was fixed under, and its list gets those. If such a night reuses files and its table has a lifted takedown, it fails, since 0.6.0 could lose those keys.

**Tests.** `tests/test_upgrade.py`, on `0.6.0-open.tar.xz`. The case `upgrade-spoils-open-nights-report` runs only where the program of 0.6.0 is.

**Cost.** Such a night may have to be submitted again.
