# Arrivals fail a job whose folder is named through a link

Found by a tester, a model.

**How it showed.** Files kept arriving in `current/*`, where `current` was a link. `--shared` jobs failed with "input is missing or has changed" (3 of 3).

**Cause.** A file is a [suspect](arriving-folder-with-marker-fails-job.md) only if its folder has been modified, and that was judged by the link's time.

**Fix.** The folder's own time counts.

**Test.** The case `arrivals-behind-link-fail-job`.

**Cost.** None.
