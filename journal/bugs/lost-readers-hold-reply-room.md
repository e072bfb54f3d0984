# Readers that lose their link hold up look-ups

Found by a tester, a model, that tried the fixes.

**How it showed.** A host with 24 readers of long keys lost its link. Look-ups of 200 KB by others then hung. It was new with [the bound on replies](readers-pass-memory.md).

**Cause.** The lost readers' replies filled the room until their connections timed out, and all long replies shared it.

**Fix.** Whole transfers have a part of the room to themselves, so look-ups, opens and lists do not wait for them.

**What that left.** [Another `cat` of long keys](lost-readers-hold-up-cat.md) still waited.

**It came back before 0.8.0.** A read of a range's last key began to set `to`, which the node took as the sign of a look-up. So transfers of ranges with one key took the look-ups' room.
The case mostly held, since lost readers are given up after 5 s: four runs waited 2.3, 2.5, 2.5 and 5.8 s. A look-up is now a read that names both bounds, and four runs waited 0.1 s at most.

**Test.** The case `lost-readers-hold-reply-room`.
