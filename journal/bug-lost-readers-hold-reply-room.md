# Readers that lose their link hold up look-ups

Found by a tester, a model, that tried the fixes.

**How it showed.** A host with 24 readers of long keys lost its link. Look-ups of 200 KB by others then hung. It was new with [the bound on replies](bug-readers-pass-memory.md).

**Cause.** The lost readers' replies filled the room until their connections timed out, and all long replies shared it.

**Fix.** Whole transfers have a part of the room to themselves, so look-ups, opens and lists do not wait for them.

**What is left.** Another `cat` of keys over 96 KiB still waits for those connections to time out, and a read with `--to` counts as a look-up. Closing a connection that holds room and stands still would end both.

**Test.** The case `lost-readers-hold-reply-room`.
