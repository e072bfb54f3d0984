# Look-ups hang as a disk begins to hang

Found by a tester, a model.

**How it showed.** Under a frozen disk, 4 of 10 look-ups had no answer after 60 s, and then one of a single key got 503 (2 of 2). The variant `lists` stopped `/metrics` likewise, on the build that was tested.

**Cause.** `LookupResponse::take` asks whether the disk hangs before it writes to its spool, but that is false for the first 20 s. The write then blocks while it holds a look-up turn.

**Fix.** `AnswerSpool` makes every call to the disk on another thread. A write that takes 2 s is given up, and no more are begun until it ends. The request then goes on as a transfer, which needs no disk, and a list is sent from memory.
Closing the file blocks on a frozen disk too, so no request waits for that. A read of the spool ends with an error once the disk counts as hung.

**Cost.** Two hand-overs between threads for each 64 KiB of such an answer; not timed.

**Left.** A tester showed that a stall of 3 s leaves a look-up queued behind slow downloads: the case `short-disk-stall-refuses-lookup`, which is marked.

**Failed attempt.** Letting the look-up try again for 15 s, as it does for a lost range. There are few places to wait in, so 32 of 40 look-ups were refused in a stall of 10 s, with no download at all
(the case `disk-stall-refuses-many-lookups`). That was worse, and is undone.

**Test.** The case `lookups-as-disk-begins-to-hang`, and its variant `lists`.
