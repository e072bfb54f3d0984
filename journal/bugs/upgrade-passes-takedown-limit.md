# Upgrade passes takedown limit

Found by a tester, a model.

**How it showed.** If two views of one table have long takedowns under 0.8.0, then after the upgrade every further takedown on that table is refused.

**Cause.** The upgrade gives every view's takedowns to its tables, where they add up. 0.8.0 limited them view by view.

**Fix.** While a name's readers are over the shared limit, it still takes takedowns of up to 4 KiB, within the limit that 0.8.0 gave that name alone (`check_takedown_fits`).

**Test.** The case `upgrade-passes-takedown-limit`.

**Cost.** Readers of such a table hold more than the shared limit, as they did after the upgrade. A longer list is refused until others are lifted or `--memory` is raised.
