# Folders before a literal step were neither timed nor watched

Found by a tester, a model, that tried [the fix for moves past every walk](object-dodges-every-listing.md).

**How it showed.** With `in/*/batch/*`, a `batch` folder that was moved on during each of the first two walks was left out, with exit 0. And that fix had made a new bug: with `crawls/*/cdx/*`, moving away folders that had no `cdx` failed 8 jobs of 8.

**Cause.** A walk stepped over literal steps without noting the folder in which it looked them up. So moves there changed no time that two walks compare, and each such folder passed for one that no walk had seen.

**Fix.** Below a wildcard, the walk notes every folder in which it looks up a name.

**Links.** The tester also read that a symbolic link could dodge every walk, and it did. The kernel reports a link to a folder as it does a file that the pattern skips. So the watch follows each rename of an old name, and fails the job if the latest name is a link that no walk showed. A link that is moved again at each of those looks escapes, as a file on another host does.

**Tests.** `input/folder_dodges_unwatched_walks`, `link_dodges_every_walk` and `moved_folder_without_input_fails_job`.

**Cost.** One more look-up for each such folder, and five walks in place of two while they are busy; not timed.
