# A stray folder stopped all clearing

A tester, a model, found it.

**How it showed.** With a folder `index-1.old` in the place, no backup cleared anything. A file `index-1.bak` was deleted.

**Cause.** Every name that started like an index was removed, and the first failure ended the clearing.

**Fix.** One pattern says which names a backup gives, and only files with those are removed. Clearing goes on after a failure, and has a warning of its own. A damaged list of spans now spares only the files up to its number.

**Test.** The case `stray-folder-stops-clearing`, and `Backups.ClearingSparesAnOperatorsCopies`.

**Cost.** A draft of an index that release 0.8.0 left with fewer than 16 digits stays. It has no keys.
