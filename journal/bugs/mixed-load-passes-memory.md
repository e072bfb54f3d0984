# A mixed load takes nodes past `--memory`

Found by a later tester, a model.

**How it showed.** Five clients worked on four nodes of 64 MiB, while one machine was killed four times. Nodes peaked at 66 to 76 MiB. Without the kills, the peak was 63.7 MiB.

**Cause.** A heap profile at the peak showed about 20 MiB in buffers that codecs kept for each thread: 1.3 MiB to unpack fields, about 1 MiB to split them, 2 MiB to pack a chunk's frame, and smaller ones. Each kind of work has its own threads, so each kind added its set. The first guess, that the work itself was too much for the fixed share, was wrong.

**Fix.** They are borrowed from the node's few workspaces, as zstd's and the text model's were already. Three runs on a busy machine then peaked at 54 to 57 MiB.

**Tried and dropped.** Unmapping the program's cold pages before each sort saved only 1 to 3 MiB of their 15.

**Cost.** A small node has two workspaces of each type, so a look-up can wait for a job's thread to finish a block. Not timed.

**Test.** The case `mixed-load-passes-memory`.
