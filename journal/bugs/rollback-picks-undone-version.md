# A default `rollback` brought back a version that had been undone

**Found by** independent testing of 0.6.0, by a model. Readers got the keys of a version that had been rolled back, with exit 0.

**Cause.** If the replaced version was gone, the next lower kept number stood in.

**Fix.** Nothing stands in. The command fails, and lists the kept versions. Skipping only undone ones would still go several nights back without being asked.
The fault harness's model allowed any lower number there. It now allows only the replaced version, and a refusal only if that is not kept.

**Test.** `tests/cases/jobs/rollback_picks_undone_version.py`, and `Versions.NoOtherVersionStandsInForTheOneThatWasReplaced`.

**Cost.** Where the replaced version is gone, the operator has to name one.
