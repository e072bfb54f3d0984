# A view that was made anew exported its former tables

Found by a tester, a model, in [an earlier fix](s3-export-of-view-cannot-finish.md). It was never released.

**How it showed.** An export of a view to S3 crashed as it began to publish. The view was then made anew of another table. Its export exited 0, and published the old table's keys.

**Cause.** A try counted as the same command by the view's name, the format, the number of parts and the takedowns.

**Fix.** The names of the view's tables count too. So does the output root's identity, which differs between clusters. Any other export is refused, since the target is taken.

**Test.** `exports/remade_view_exports_old_tables`.

**Cost.** An export of a view is not resumed across `output-root set`.
