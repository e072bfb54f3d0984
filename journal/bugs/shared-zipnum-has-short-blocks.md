# Nodes exported ZipNum with short blocks

**Found by** a tester (a model). Nodes of 64 MiB cut 9,000 lines of 1 KB into five blocks, where the client makes three.

**Cause.** A block was packed in memory as a whole, so a node cut it at a share of `--memory`.

**Fix.** A block of over 2 MiB is packed as a stream, by zlib. The nodes' limit, its field and its note are gone.

**Tests.** The case `shared-zipnum-has-short-blocks`; `tests/test_shared_export.py` checks members and memory.

**Cost.** Such blocks lose libdeflate's speed, on the client too. That was not timed.
