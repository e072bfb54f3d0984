# Lifted takedowns filled the leader's memory

**Found by** a tester (a model). After 46 nights that replaced 6,000 prefixes, or eight lists of keys that were lifted under an open job, no takedown was accepted. One listing of 100 lifted lists took a node to 87 MiB of 64.

**Cause.** Prefixes were kept for ever. Keys were cleared only by the `lift`, and only if no job applied them then.

**Fix.** A lifted takedown keeps its first 2 KiB of prefixes, and counts the rest. The leader also looks for lifted lists that no job applies each time it weighs its memory, which frees those of 0.6.0 too. A reader that is still fetching such a list starts again.

**Left.** Each takedown keeps a record of about 1 to 8 KB for ever, since ids are counted.

**Tests.** The cases `lifted-takedowns-fill-leader`, `takedowns-lifted-under-jobs-fill-leader` and `takedown-list-takes-memory`; `tests/test_takedowns.py`.

**Cost.** A long list of prefixes cannot be read back once it is lifted. The record has a new field.
