# A new leader counted repeated bytes as first trips

Found by a tester, a model, in release 0.8.0.

**How it showed.** The leader was paused just after it had replaced a slow origin. `repeated_bytes` was 2.5 MB, and 5.4 MB without the pause.

**Cause.** Only the old leader knew which ranges it had stopped on owners that were up.

**Fix.** A new leader's first audit names every range that has been served, whoever owned it. An attempt that an audit calls off marks its range as begun too.

**Test.** `sorting/paused_leader_hides_repeats`.

**Cost.** All of such a range counts as repeated, however far it had got.
