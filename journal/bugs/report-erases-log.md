# `--report /dev/stdout` erased the log behind it

**Found by** a tester, a model. `submit --report /dev/stdout >> night.log` left none of the log's 1,000 lines.

**Cause.** On Linux, opening `/dev/stdout` opens its file anew, at the first byte, and the report was opened with truncation.
`sort -o /dev/stdout` erased a log likewise. A socket, which systemd gives a service as its output, cannot be opened that way at all.

**Fix.** One rule for both options, in `src/base/stream.h`: a name for one of the process's descriptors is written through that descriptor, and never emptied.
A descriptor that stands at the start of a file with contents, as after `3<>FILE`, counts as a file. So does one of a sort's own inputs. The other commands write to folders.

**Not chosen.** Opening the name anew for appending keeps the log, but leaves the caller's position behind, so after `> log 2>&1` the next message overwrites the report.

**Tests.** The case `report-erases-log`, `tests/test_report_file.py` and `test_a_stream_keeps_what_others_write_to_it`.

**Cost.** `sort -o /dev/stdout >> FILE` appends, where GNU sort empties FILE.

**A tester's try at this fix.** The position alone was the wrong sign. After `read <&3`, output landed in the middle of `3<>FILE` and left its old end, with status 0. And `> log 2>> log` was taken for a file, so a report was refused.
A descriptor now counts as a file if it is open for reading too, and stands before the end. Also, `--report /dev/fd/9` with no such descriptor wrote to one of the client's own, with status 0. It is refused before the job.
`--report log >> log` and `--report /proc/$$/fd/1` are refused if the log has contents, where 0.7.0 erased it.

**Another process's stream.** `sort -o /proc/$$/fd/1` still replaced the log, with status 0. If the log was empty at the start, the sort wrote over what it gained meanwhile.
It now does as `--report` does: a file with contents is refused, unless it is an input, and an empty one is appended to. Always appending was not chosen, since after `> log` that process's next line would overwrite the output. That can still happen to an empty log.
Four tests of `tests/test_sort_files.py`, with `another_process` in their names, failed before.
