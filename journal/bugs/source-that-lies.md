# A source that lies commits wrong keys

A limit that a model took from the manual. **It is open.**

**How it shows.** Two machines of three get other bytes under the same names, sizes and times. The job exits 0 with 4,000 wrong keys of 6,000.

**No fix is possible.** A job knows its input only by what the source answers. If every machine read everything, they could notice that they differ. But a server that gives all of them the same wrong bytes
answers every call as a sound server with those bytes does, and that job must commit. Only a checksum from the writer can tell, as gzip, zstd and S3 have, and those are checked.

**Test.** `input/source_that_lies`, marked.
