# One full host failed every drain, and doubled each `add`

Found by a tester (a model).

**How it showed.** With the cluster's folder on a full disk of one host, `add` exited with 1 but added a node each time, and no drain ended.

**Cause.** Any node's refusal ended the command, after the change had been agreed.

**Fix.** A node that runs the change but has no disk to store it only draws a warning. `sync` and `rotate` still fail, since storing it is their goal.

**Test.** `tests/cases/membership/full_host_fails_drain_and_doubles_add.py`.

**Cost.** None.
