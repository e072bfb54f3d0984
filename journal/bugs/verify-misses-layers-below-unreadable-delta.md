# A repaired delta was laid on a damaged layer

Found by a tester, a model, in release 0.8.0.

**How it showed.** A delta and the layer below it were damaged on a stopped node. After the repair `ls` showed two copies, but the loss of the other holder lost the range.

**Cause.** The delta could not name its parent, so no check reached that. The repair took any layer that its target listed.

**Fix.** That of [move-trades-sound-copy-for-rotten](move-trades-sound-copy-for-rotten.md): the target reads a layer before a copy rests on it, whoever found the delta bad.

**Test.** `tests/cases/copies/verify_misses_layers_below_unreadable_delta.py`.

**Cost.** As there.
