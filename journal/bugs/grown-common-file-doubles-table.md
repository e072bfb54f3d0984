# A line added to a common file doubled the table

Found by a tester, a model, in release 0.8.0.

**How it showed.** All nodes saw the one file of a `--local` night. A line was added while a later night listed it, and 10,001 keys were committed from a file of 5,001.

**Cause.** One node listed the old state and another the new, so they counted as two files. The old state was known by its digest, and never opened.

**Fix.** [Each node confirms its list](moved-old-file-is-doubled.md) after all are in, so the job fails and names the file. A `touch` or `chmod` does the same.

**Test.** `input/grown_common_file_doubles_table`, written from the tester's note, with the variant `load`.

**Cost.** That of the other fix.
