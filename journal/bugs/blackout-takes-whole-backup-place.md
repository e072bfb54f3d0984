# A power cut took a place whose name was never synced

A tester, a model, found it.

**How it showed.** A node died between making the place's folder and syncing the one above. Three backups were confirmed, and a power cut took them all.

**Cause.** `make_folder` syncs only what it makes itself.

**Fix.** The mark that starts each backup and each export by nodes now syncs every folder from there up to the output root. A new output root's own name is synced too, if the nodes could have made it.

**Test.** The case `blackout-takes-whole-backup-place`.

**Cost.** A few syncs of folders a command.
