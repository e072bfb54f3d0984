# Readers that lose their link hold up look-ups

Found by a tester, a model, that tried the fixes.

**How it showed.** A host with 24 readers of long keys lost its link. Look-ups of 200 KB by others then hung. It was new with [the bound on replies](readers-pass-memory.md).

**Cause.** The lost readers' replies filled the room until their connections timed out, and all long replies shared it.

**Fix.** Whole transfers have a part of the room to themselves, so look-ups, opens and lists do not wait for them.

**What that left.** [Another `cat` of long keys](lost-readers-hold-up-cat.md) still waited.

**Test.** The case `lost-readers-hold-reply-room`.
