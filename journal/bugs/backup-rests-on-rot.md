# A backup was confirmed on top of rotten files

A tester, a model, found it.

**How it showed.** A bit rotted in each piece of the first backup, below the file system. The next backup exited 0, even said "This backup is whole", and could not be restored.

**Cause.** A chain was read only if its sizes or times had changed, or in its turn of one night in thirty. Damage in one chain did not put the others in doubt.

**Fix.** After the spans are written, a separate step reads every piece of every chain, past the page cache, and checks its checksum. A damaged chain is written anew and read again, at most three times. The publishing node reads the lists and models back. Damage counts only once a second machine has seen it, so one bad cache causes no rewrite. The old thirtieth is now `--quick`, which says how much it left out, and reads all once it meets damage. Making `--verify` the default was rejected: it unpacks and compares every key, and a checksum finds the same rot.

**Test.** The case `backup-rests-on-rot`, and `test_damage_that_the_store_does_not_show_is_mended`.

**Cost.** Each backup reads about one copy of the table. On MinIO, with 1.69 MB in 20 spans, a night of 1% made 49 GETs of 1,703,848 bytes, where release 0.8.0 made 7 of 15,382. The next night, `--quick` made 32 of 81,408. Each figure is of one run.
