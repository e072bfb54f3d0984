# Damage to different layers of two copies lost a range

Found by a tester, a model, in release 0.8.0.

**How it showed.** One holder's whole file and the other's delta each had a flipped bit. The range stayed unreadable, though each file had a sound copy.

**Cause.** Repairs copied only from a node that could read the whole stack.

**Fix.** Nodes list an unreadable layer without its digest, so the leader can tell. While a range is lost, `LayerSalvage` has each layer that a set-aside delta lacks sent by any node that can read it. The delta then counts again, and the usual repair follows. With more layers this takes turns in both directions. Holders merge deltas on their own, so a layer that only one of them ever had cannot be replaced.

**Test.** `tests/cases/copies/rot_in_two_layers_loses_range.py`.

**Cost.** None while no file is set aside.
