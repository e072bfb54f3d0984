# A hung input root fails jobs that do not use it

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** Every `--shared` and `--local` job failed at `--patience`, though its files lay under another root.

**Cause.** Each listing resolves all roots.

**Not yet tried.** Roots could be resolved only when a path may lie under them. Output roots have the same fault, by reading.

**Test.** The case `unused-hung-root-fails-jobs`, expected to fail.
