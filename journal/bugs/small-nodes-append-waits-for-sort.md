# On small nodes, appends waited for other tables' sorts

Found by a tester, a model. **It is open for larger appends.**

**How it showed.** At `64M`, a post of a hundred lines waited for as long as another table's job sorted.

**Cause.** An append is sorted in the room beside a long sort, but only if that had the 16 MiB which any sort may need. It has from `--memory 166M`.

**Fix.** A sort touches only the memory that its input needs, so one of a known, small size is priced at 2 MiB and 17 bytes for each of its own. That lets 75 KB go beside at `64M`, and 550 KB at `128M`. More would need a sort that works in under 4 MiB, which was not tried.

**Test.** The case `small-nodes-append-waits-for-sort`. The case `small-nodes-large-append-waits-for-sort` is expected to fail.

**Cost.** None is known. Not timed.
