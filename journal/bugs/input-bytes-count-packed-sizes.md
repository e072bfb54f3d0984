# `per_node.input_bytes` counts packed sizes

Found by independent testing of 0.6.0, by a model.

**How it showed.** Two nights after gzip files were renamed, the nodes' bytes added up to half of the job's.

**Cause.** A file that was only digested under its new name had no size of text, so its stored size stood in.

**Fix.** A node reads the lines of such a file once, and remembers their size. The leader takes the sizes from the digests that it has asked for.

**Tests.** The case `per-node-input-counts-packed-size`.

**Cost.** Those files are unpacked on one night.
