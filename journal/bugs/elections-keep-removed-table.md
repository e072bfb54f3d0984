# Frequent elections kept a removed table

Found by a tester, a model, in release 0.8.0.

**How it showed.** While the leader changed every 20 s, the files of a removed table that once had a reader were never freed.

**Cause.** Each new leader pinned every stored version for a fresh 30 s, since pins live in memory.

**Fix.** A leader notes in the catalogue which dropped versions have had no reader for 10 s, and for 20 s, and the next goes on from there. Each still waits at least 10 s, which is two renewals. Simply waiting 10 s after every election was rejected: a reader that is paused for 20 s across one election would lose its version.

**Test.** `tests/cases/copies/elections_keep_removed_table.py`.

**Cost.** Up to three small writes after an election, only if it finds a dropped version. The records `unread/N` are new.
