# A client's unedited copy undid an edit that was made before the first start

**How it showed.** Found by a later tester (a model). `input_roots` was narrowed after `cluster init`. A client that had its copy from before ran `sync`, and widened it on every host.

**Cause.** With no record, a file of the first revision that differed from the hosts' was taken for an edit.

**Fix.** `cluster init` records the checksum of the file that it wrote. A copy that still has it only fetches.

**Left.** Two copies that were edited in different ways before any command has made a revision cannot be ordered: the first `sync` sends its own.

**Tests.** `test_a_copy_from_before_the_first_edit_only_fetches` in `tests/test_cluster_file.py`.

**Cost.** None.
