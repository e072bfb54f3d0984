# A `merge -u` reported keys as removed that were not

Found by a tester, a model, in release 0.8.0.

**How it showed.** A merge that flooded one range, and repeated 1,000 of the table's keys, reported 1,000 keys removed.

**Cause.** A range that was sorted anew did not know which of its keys came from the base, so the tally used a bound for the whole job.

**Fix.** Its writer counts the distinct keys that the base's slices gave. So a merge's figures are exact, and so is the guard that acts on them.

**Test.** `nights/changed_count_too_high`.

**Cost.** A comparison for each key that a segment takes. It was not timed.
