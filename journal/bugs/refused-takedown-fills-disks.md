# A refused takedown filled the keepers' disks

Found by a tester, a model. It came with the storing of long lists in pieces, and is in no release.

**How it showed.** A takedown of 15 MB was refused for want of room, but had taken the last 20 MiB of each disk, so a job of 2 MB then failed (3 of 3).

**Cause.** Room was checked for each piece alone. Dropping the pieces gives nothing back until the logs are compacted.

**Fix.** The first piece states the whole size, and is checked for the disks, the leader's memory and the table's limit.

**Cost.** Two fields in a piece.

**Test.** The case `refused-takedown-fills-disks`.
