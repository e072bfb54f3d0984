# A long CDX line committed a table that could not be read

Found by a tester, a model, in release 0.8.0.

**How it showed.** A CDX line of 1 MiB that was not ASCII, after two long neighbours, committed with exit 0. `cat` then failed, and `ls` showed the table as unreadable, with no fault.

**Cause.** Readers held a stored block to the limit on its text, 1.5 MiB. A tail code spends up to 12 bits on a byte, so a legal block can be longer than its text. No writer checked the limit, and both copies got the same block.

**Fix.** The readers were wrong: a stored block may now have 4 MiB, like any record, and the writer fails beyond that. By the codes' lengths no block comes near it. The proposed fix, to end a block before each long key, was not taken: it would have left the files of 0.8.0 unreadable, and a lone key of 12-bit bytes still passes the old limit. A file that 0.8.0 set aside for this now passes its check, and is taken back. Recovery files, rewrites and backups use the same reader.

**Test.** `tests/cases/jobs/long_cdx_line_commits_unreadable.py`, and `src/format/extreme_keys_test.cpp`, which writes and reads seeded keys near every size at which blocks change.

**Cost.** None to the format: the same bytes are written.
