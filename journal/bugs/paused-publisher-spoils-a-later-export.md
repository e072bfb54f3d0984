# A paused publisher spoils a later export

Found by later testing, by a model.

**How it showed.** A node was paused at its last step, another finished, and the user deleted the target. The first then wrote `_SUCCESS` into the empty target, or renamed the next export's half-written folder into place.

**Cause.** No check can close the gap before the last step, so that step itself must fail.

**Fix.** `_SUCCESS` is a multipart upload that starts before the checks, and the export that finishes aborts it. A folder is renamed by a path through a *gate*, a folder with a random name that is made before the checks and goes with the draft.

**Left.** A node that is paused before it writes the id may still put that in an emptied target. It [now takes that back](dead-export-leaves-claim.md).

**Tests.** `tests/test_s3_faults.py`; the case `paused-publisher-shows-half-a-folder`.

**Cost.** A few more requests an export.
