# A slow large append stopped the small ones

Found by a tester, a model.

**How it showed.** While one writer uploaded over 1 MiB slowly, all others of its table got 503.

**Cause.** It took its place in the table's queue before its upload.

**Fix.** An append takes its place once its lines are stored, and holds up nothing until then.

**Test.** The case `appends/slow_large_append_stops_small_ones`.

**Cost.** A job that is submitted during that upload now commits first.
