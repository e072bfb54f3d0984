# On whole-second times, a file that arrives just after a listing fails the job

Found by reading.

**How it showed.** On ext4 with 128-byte inodes, a file arrived in the second of the listing, and the job failed with "input is missing or has changed".

**Cause.** Its time was rounded down to before the listing, so it was no [suspect](arriving-folder-with-marker-fails-job.md).

**Fix.** A time stands for the whole step that it may have been rounded from.

**Test.** The case `arrival-in-listings-second-fails-job`.

**Cost.** None.
