# With standard input closed, `sort -o` emptied its file

**Found by** independent testing of 0.6.0, by a model. `sort -o FILE <&-` exited with 0, and FILE had no bytes.

**Cause.** The output's draft got descriptor 0, and was then read as the input. Other commands read or wrote their own sockets in the same way.

**Fix.** `main` fills closed standard descriptors before it opens anything. `/dev/null`, the usual filler, was rejected: even if it is opened for writing only,
`sort /dev/stdin` opens it anew and reads an empty input. The filler is `/` with `O_PATH`, which gives `EBADF` and opens again only as a folder.

**Test.** `test_a_closed_standard_input_is_no_empty_one` and its neighbour in `tests/test_command_line.py`.

**Cost.** Two system calls at the start.
