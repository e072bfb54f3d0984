# A node with a read-only cluster folder could not start on a full disk

Found by a tester (a model).

**How it showed.** It exited at writing `agreed/bundle`, although nothing had changed.

**Cause.** Each process serialized the map of secrets in another order, so the file always seemed to differ.

**Fix.** It is serialized in a fixed order. The first start after an upgrade may still write it.

**Test.** `tests/cases/catalogue/full_disk_stops_read_only_host.py`.

**Cost.** None.
