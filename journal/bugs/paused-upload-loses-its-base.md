# A paused upload lost the version that it built on

Found by a tester, a model.

**How it showed.** A client was paused for 70 s while it uploaded an appended night, and another job replaced the table. The upload then failed with "that version has been replaced or removed". So did a load of a dataset.

**Cause.** The load was kept for its patience, but its base only by a pin, which lapses after 30 s.

**Fix.** The load's record names the base that was offered to it, which stays for as long as the load does. The client no longer pins it.

**Cost.** One more write to the catalogue for an upload that is offered a base, and a field in its record and in the request.

**Test.** The case `paused-upload-loses-its-base`.
