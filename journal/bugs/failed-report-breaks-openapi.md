# A failed job's report did not fit `openapi.yaml`

**Found by** a tester (a model).

**Cause.** D and `sort_bound` are null until the keys are merged, as the manual says, but the schema required integers.

**Fix.** The schema allows null. It also has timestamps of 17 digits, the refusal of a reused request id, and the true default of `nodes`.

**Test.** The case `failed-report-breaks-openapi`.

**Cost.** None.
