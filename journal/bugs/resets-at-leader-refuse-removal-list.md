# Resets at the leader refuse a job with a removal list

Found by seed 540 of the fault harness, once. **It is open.** Nothing was lost.

**How it showed.** On three machines, the leader's connections were reset for 1.6 s. It declared both others lost, and a `merge --remove` failed with "input is stored on two machines, but fewer are up".

**Cause,** by the logs alone. The list's upload is refused at once, and does not wait `--patience` for a second machine.

**Test.** None but that seed, whose timing varies. No fix was tried, for lack of time.
