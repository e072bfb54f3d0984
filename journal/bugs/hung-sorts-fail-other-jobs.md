# Sorts that hang on one mount fail all other jobs

Found by reading, as a gap of [the rule for hangs](hung-disk-stalls-work.md). **It is open.**

**How it showed.** A mount hung while every node sorted from it. That job was cancelled, and a job on two uploaded keys then failed at its `--patience`.

**Cause.** A node has one thread and one half of its memory for sorts. A thread that waits in the kernel gives neither back.

**Not yet tried.** A second thread alone would pass `--memory`. Input would have to be read on threads that a sort can abandon, into buffers that are not the sort's.

A second model looked at the room that a node keeps beside a long sort, for appends. Uploads could move there while input hangs. But a sort needs 16 MiB, which that room has only from `--memory 166M`, so it would not mend the case. It was not built.

**Test.** The case `hung-sorts-fail-other-jobs`, expected to fail.
