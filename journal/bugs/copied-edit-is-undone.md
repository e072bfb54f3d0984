# An edit that was copied to every host was ignored, and then undone

**How it showed.** Found by a later tester (a model). With the nodes stopped, a retirement was undone in the file, which was copied to every host. `load --local` still left the node out, and another client's `drain` retired it again.

**Cause.** Nodes run on the file, but handed out the record of the last revision.

**Fix.** A load asks the leader for the file itself. A keeper whose file has an edit grants no revision that lacks it, so a command from elsewhere fails and says where to run `cluster sync`. Making the edit a revision at the node's start was rejected: a restart would spread one host's unfinished edit.

**Left.** An edit on fewer than half of the keepers is set aside by the next change.

**Tests.** `tests/cases/membership/copied_edit_is_undone.py`, `tests/cases/membership/load_ignores_edited_file.py`.

**Cost.** After such a copy, changes from other folders wait for one `cluster sync` from an edited one.
