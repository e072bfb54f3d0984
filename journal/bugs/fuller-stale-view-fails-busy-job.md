# A stale view with deleted files wins while folders arrive

Found by a tester, a model, in [the second vote](stale-lister-of-busy-input.md). It is open.

**How it showed.** One machine of three still saw a deleted day, and a finished folder was renamed into the input during each vote. The `--shared` job failed and named the deleted files. Nothing was committed.

**Cause.** The second vote leaves out files by their own time of change, which the rename of their folder does not set. So the sound machines differ again, and the view with the most files wins.

**Not tried.** To leave moved folders out of the second vote too. By reading, a folder whose time of modification is set back, as `rsync -a` does, looks moved.
The vote could then confirm a stale listing that lacks it, and a failed job would become a short commit.

**Test.** The case `fuller-stale-view-fails-busy-job` is expected to fail.
