# A rebuilt cluster's backup ended earlier takedowns

A tester, a model, found it.

**How it showed.** A new cluster backed up a fresh table to the old place. `restore --backup 1` then served a key that backup 1 takes down.

**Cause.** A restore adds the newest backup's takedowns, and those came from the catalogue alone. So one that it had never known looked lifted.

**Fix.** A backup carries on those of the last one that the catalogue lists neither as in force nor as lifted, and warns. Adding the chosen backup's own would bring back lifted ones, and would miss a backup that has been replaced.

**Test.** The case `older-backup-loses-its-takedowns`.

**Cost.** One more call a backup.
