# An export of a view could not be repeated once its uploads had expired

Found by a tester, a model, in [an earlier fix](s3-export-of-view-cannot-finish.md). It was never released.

**How it showed.** An export crashed as it began to publish, the bucket's rule aborted its uploads, and the view changed. Every repeat failed, and said that a repeat would resume it.

**Cause.** The earlier try was taken up without a look at its uploads, and its keys can no longer be read.

**Fix.** If one of its files is neither open nor complete, its other uploads are aborted, so that no paused node can complete them. If none has appeared, the target is freed, and the present keys are exported. Otherwise the message says to remove the target, and names its hidden file.

**Test.** `exports/expired_view_export_never_ends`.

**Cost.** Two or three requests for each file of an earlier try.
