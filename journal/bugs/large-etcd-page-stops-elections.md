# An early etcd 3.4 could not be read after a large takedown

Found by a tester (a model).

**How it showed.** With etcd 3.4.16, no leader could be elected.

**Cause.** Its gateway refuses pages of over 4 MiB, and that refusal was taken as final.

**Fix.** Any failure of a long page leads to short ones.

**Test.** `tests/cases/catalogue/large_etcd_page_stops_elections.py`.

**Cost.** None.
