# Cached attributes failed a job on still files

Found by a tester, a model, in release 0.8.0.

**How it showed.** A file that was replaced before `submit` failed the job with "changed while the job ran".

**Cause.** Walks took cached sizes and times, and readers asked the server.

**Fix.** Walks ask the server too, for files and folders, by the one function `ask_status`. That covers `--local` and lists of paths.

**Test.** `input/cached_size_fails_still_job`.

**Cost.** On a network file system, each walk takes a round trip a file. It was not timed.
