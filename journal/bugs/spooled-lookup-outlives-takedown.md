# A slow client's look-up gave keys that were taken down meanwhile

Found by a model that read the code, after [the fix for downloads](download-outlives-takedown.md).

**How it showed.** A client stopped reading an answer of 3 MB. Its last key was taken down, and two seconds later the client read on, and got it.

**Cause.** An answer of up to 4 MiB is finished first, and waits on the disk. Only the reading of the table was watched, and not the sending.

**Fix.** While it sends such an answer, the node asks about takedowns as a download does. If they have changed, it makes the answer again, and breaks the stream off unless that is the same. The spool could not be searched instead, since a CDX answer no longer has the keys.

Answers of whole keys are [now checked piece by piece](old-takedown-breaks-slow-changes.md). A CDX answer also fails if the hidden key had been sent already, or if its answer has changed for another reason along with the takedowns.

**Test.** The case `spooled-lookup-outlives-takedown`.

**Cost.** A call each second for an answer that takes longer than that to send. Not timed.
