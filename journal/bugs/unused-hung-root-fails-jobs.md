# A hung input root fails jobs that do not use it

Found by a tester, a model, that tried the fixes.

**How it showed.** Every `--shared` and `--local` job failed at `--patience`, though its files lay under another root.

**Cause.** Each listing resolved all roots, and so did each step of an export.

**Fix.** A real path that starts with a root's text is inside it, with no call at all. Otherwise roots are resolved one by one, the one most like the path first, until one has it.

**Test.** The case `unused-hung-root-fails-jobs`, also with the variant `linked`.

**Cost.** A root that is a link is resolved for each file. A path outside all roots is refused only once all of them answer, and one that reaches a linked root by another link may wait for an unused root too.
