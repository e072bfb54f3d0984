# A file that was put back before its delta was deleted

Found by a tester, a model, in release 0.8.0.

**How it showed.** Both copies of a range were lost. The operator put its files back from the bottom up, and the leader deleted the whole file before the delta arrived.

**Cause.** The sweep kept a dropped version's segment only if a kept version named it. Only a delta says what it rests on, and that was not there yet. A starting node likewise deleted each layer without a delta.

**Fix.** While a version has an unreadable range, the sweep leaves all files of its table's earlier versions, and of jobs whose records are forgotten. A starting node deletes no layer: it lists a bare one as a segment, and so leaves it to the sweep.

**Test.** `tests/cases/copies/put_back_layer_is_deleted.py` and `StoreLayers.OneWhoseDeltaIsGoneAtTheStartIsLeftToTheLeader`.

**Cost.** Dropped versions of such a table keep their space until the range is back, or its version is dropped too.
