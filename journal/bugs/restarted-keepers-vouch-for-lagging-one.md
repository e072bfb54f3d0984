# Restarted keepers vouched for one that lagged

Found by a tester (a model).

**How it showed.** After most keepers were restarted, the leader died. A keeper that had missed a takedown stood in, and `cat` gave the key.

**Cause.** That of [the rolling restart](rolling-restart-revives-old-view.md): with 0.0 as the last visible write, any snapshot of the term was late enough.

**Fix.** The same. The stand-in itself still need not be verified, since a quorum of verified keepers vouches for its stamp.

**Test.** `tests/cases/catalogue/restarted_keepers_vouch_for_lagging_one.py`.

**Cost.** None beyond that fix's.
