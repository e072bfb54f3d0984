# Look-ups hang as a disk begins to hang

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** Under a frozen disk, 4 of 10 look-ups had no answer after 60 s, and then one of a single key got 503 (2 of 2). The variant `lists` stopped `/metrics` likewise, on the build that was tested.

**Cause.** `LookupResponse::take` asks whether the disk hangs before it writes to its spool, but that is false for the first 20 s. The write then blocks while it holds a look-up turn.

**Test.** The case `lookups-as-disk-begins-to-hang`, expected to fail.
