# An export whose last step was held up appeared with keys that were taken down

Found by a model that tested [the fix for exports](export-outlives-takedown.md).

**How it showed.** All parts were sent when S3 answered 503 for 5 s. A key was taken down meanwhile, and the files then appeared with it, with exit 0.

**Cause.** The client checked once, and the step that publishes could then take minutes: in retries, in a ZipNum index, or on its way to another node.

**Fix.** Whoever publishes asks again just before the rename, or before each try to complete the first upload. The client sends the node the state of the takedowns that it has looked up. If that has changed, the node holds the files back, and the client looks again. It then repeats the step, or frees the target and fails.

To let the waiting client cancel the step was rejected: a client that is paused or cut off would cancel nothing.

No check can be one with the rename or the request itself, so a takedown during that one call is not seen.

**Test.** The case `stalled-export-outlives-takedown`. The later check of a folder has no test of its own.

**Cost.** One more call to the leader or the keepers. The first file is completed before the others and not with them. The last step is repeated for each change of takedowns during it. `ExportStep` gains `checked` and `withdraw`, which earlier releases ignore. Not timed.
