# A verified backup of long CDX lines could not be restored

Found by a tester, a model, in release 0.8.0.

**How it showed.** The lines of [long-cdx-line-commits-unreadable](long-cdx-line-commits-unreadable.md) came in five appends. `backup --verify` passed, but `restore` failed with "its index does not parse".

**Cause.** Each piece was sound alone. The restore packed their keys into one block, which its own read-back refused as too long.

**Fix.** The same: readers take every block that a writer can make. So such backups of 0.8.0 need no change.

**Test.** `tests/cases/backups/appended_long_line_spoils_backup.py`.

**Cost.** None.
