# A leader that died after the verdict left a report without counts

Suspected by a model that read the code, and reproduced by another.

**How it showed.** A job was cancelled in mid-exchange, and its leader killed before the nodes had been asked for their counts. The report said 1,258 bytes, and named nobody in `unknown`.

**Cause.** The last count follows the verdict, so that it has the verdict's bytes. The next leader took any ended job's report for complete.

**Fix.** The report that is stored with the verdict is marked as provisional. A leader that finds one counts again before it shows the verdict (`src/leader/last_counts.h`). The lost leader is named in `unknown`.

**Test.** The case `leader-dies-before-last-count`.

**Cost.** A new leader reads the kept reports once.
