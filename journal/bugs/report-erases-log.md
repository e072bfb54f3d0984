# `--report /dev/stdout` erased the log behind it

**Found by** a tester, a model. `submit --report /dev/stdout >> night.log` left none of the log's 1,000 lines.

**Cause.** On Linux, opening `/dev/stdout` opens its file anew, at the first byte, and the report was opened with truncation.
`sort -o /dev/stdout` erased a log likewise. A socket, which systemd gives a service as its output, cannot be opened that way at all.

**Fix.** One rule for both options, in `src/base/stream.h`: a name for one of the process's descriptors is written through that descriptor, and never emptied.
A descriptor that stands at the start of a file with contents, as after `3<>FILE`, counts as a file. So does one of a sort's own inputs. The other commands write to folders.

**Not chosen.** Opening the name anew for appending keeps the log, but leaves the caller's position behind, so after `> log 2>&1` the next message overwrites the report.

**Tests.** The case `report-erases-log`, `tests/test_report_file.py` and `test_a_stream_keeps_what_others_write_to_it`.

**Cost.** `sort -o /dev/stdout >> FILE` appends, where GNU sort empties FILE.
