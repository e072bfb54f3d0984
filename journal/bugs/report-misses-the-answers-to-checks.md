# A report misses the answers to checks of copies

Found by the project's own tests, after the fix that reads the copies that stay before it gives another up. No release had it.

## How it showed

After a repair, a job's `mirror` bytes stayed 25 bytes a node under the nodes' meters, in 9 runs of 32 on a busy machine.

## Cause

The leader recounts a job once its repairs are idle, and checks start at that same moment. A node that answered the count before the check left out the check's answer, and no later count was due.

## The fix

`TableManager::tend` treats open checks as it treats open moves. It counts once they have ended. If it must count at once, to record a mirror, it counts again then.

## Tests

`test_a_rebuild_after_commit_counts_as_mirror_bytes` in `tests/test_degraded.py`, which shows the race only in some runs. It passed 32 of 32 with the fix.

## Cost

A repair's bytes reach the report after its checks. A large table no longer gets a round of counts for each batch of checks.
