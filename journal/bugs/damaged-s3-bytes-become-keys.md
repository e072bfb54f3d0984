# Bytes that are damaged on their way from or to S3 become keys

Found by independent testing of 0.6.0, by a model.

**How it showed.** One bit was flipped in a download over plain HTTP, or in an unsigned upload. Both commands exited 0 with a wrong key.

**Cause.** Nothing was compared with a checksum.

**Fix.** Each way has a check.

| What | Check |
|---|---|
| An unsigned upload | It has `Content-MD5`. A signed one has its SHA-256 already |
| A whole object | Its MD5 against the ETag. If they differ and [the ETag may be no MD5](s3-wrong-md5-is-accepted.md), a second read decides |
| A range, or an object that was uploaded in parts | S3 has no checksum of a range. TLS guards it, and without TLS it is read twice |

Damage fails the sort, which is tried again. Compressed data that does not unpack is read again before the object is blamed.

**What is not caught.** Damage that is the same in both reads where no MD5 decides. Since [a later fix](s3-damage-behind-tls-commits.md), TLS no longer spares the second read.

**Tests.** The case `s3-damaged-download-commits` and its variants; `tests/test_s3_faults.py`.

**Cost.** MD5 over whole objects. Over plain HTTP, twice the download for all others. Neither was timed.
