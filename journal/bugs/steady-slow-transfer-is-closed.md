# A slow but steady upload or download was closed after 60 s

**Found by** a tester (a model), for uploads under 1.1 KB/s. The same then showed for a download at 10 KB/s.

**Cause.** The 60 s covered a whole piece of 64 KiB. For a write it was worse: the kernel takes more only when a third of its buffer is free, which may be over a megabyte.

**Fix.** The time starts again whenever more of the body has come, or the count of bytes that the client has not acknowledged changes.

**A failed attempt.** Beast's `async_read_some` with an eager parser also goes on until the piece is full, if the body comes in chunks.

**Test.** The cases `steady-slow-upload-is-closed` and `steady-slow-download-is-closed`.

**Cost.** A slow client keeps its turn for as long as it moves.

**Not tried.** `Connection::write` in `s3/call.cpp` also has one limit for a whole piece.
