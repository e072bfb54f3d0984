# A rolling restart made a node serve an old view

Found by a tester (a model).

**How it showed.** Three machines of four were restarted in turn. The fourth then gave a taken-down key and lacked a confirmed append, for a table that it had not read since those changes.

**Cause.** A keeper took a jump of its stamp for an invisible append if its stamp before equalled the request's `previous`. Both are 0.0 when a new process loads its log for a request that is no append. A quorum of such keepers named 0.0 as the last visible write, so a read lease covered any cached view.

**Fix.** Only an accepted append that follows the last stamp can be invisible. That covers emptied keepers too, which are filled from 0.0.

**Test.** `tests/cases/membership/rolling_restart_revives_old_view.py`, and `LeaseGrants.TakeALoadedLogForVisible`.

**Cost.** After a keeper's restart, nodes may fetch their cached outlines once more.
