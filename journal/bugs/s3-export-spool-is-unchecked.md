# A bit that a disk changed went into an export to S3

**Found by** a tester (a model). One bit of a part's scratch file was flipped. The export exited 0, with a wrong key.

**Cause.** The request's SHA-256 or MD5 was computed by reading that file back, so the server accepted the damage.

**Fix.** Parts and notes wait in the `Spool` that HTTP answers use, which checks each piece that it reads back. Another node then writes the part.

**Tests.** The case `s3-export-spool-is-unchecked`.

**Cost.** A checksum of each piece, when written and when read. That was not timed.
