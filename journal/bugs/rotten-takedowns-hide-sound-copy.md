# A rotten copy of the takedowns hid the sound ones

Found by a tester, a model, by reading.

**How it showed.** A whole cluster was restored. One [host's copy of the takedowns](cluster-restore-revives-takedowns.md) rotted after its keeper had opened it. A later takedown was lost, though two hosts had it.

**Cause.** The new leader noted one keeper for each stamp, so it had no other to try.

**Fix.** It notes them all.

**Test.** The case `rotten-takedowns-hide-sound-copy`.

**Cost.** None.
