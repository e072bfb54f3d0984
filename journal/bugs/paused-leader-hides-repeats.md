# A new leader counted repeated bytes as first trips

Found by a tester, a model, in release 0.8.0.

**How it showed.** The leader was paused just after it had replaced a slow origin. `repeated_bytes` was 2.5 MB, and 5.4 MB without the pause.

**Cause.** Only the old leader knew which ranges it had stopped on owners that were up.

**Fix.** A new leader's first audit names every range that has been served, whoever owned it. An attempt that an audit calls off marks its range as begun too.

**Elsewhere.** A reviewer, a model, named two more ways to count too few. One was the attempt that an audit calls off, above. The other is that an origin remembers only a range's last owner, so a race hides the first. A second model followed that by reading: the leader that starts a race marks the range as repeated itself, and a new leader asks for the ranges of any owner.

**Test.** `jobs/paused_leader_hides_repeats`.

**Cost.** All of such a range counts as repeated, however far it had got.
