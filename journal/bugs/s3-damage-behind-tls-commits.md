# S3 bytes that are damaged behind the end of TLS become keys

Left by the fix in [damaged-s3-bytes-become-keys.md](damaged-s3-bytes-become-keys.md), as its author, a model, noted.

**How it showed.** Such a proxy flipped one bit of one range. The job exited 0 with a key that was not in the input.

**Cause.** S3 has no checksum of a range. Over HTTPS a node trusts TLS, and reads the range only once.

**Fix.** What no MD5 vouches for is read twice, and each page of a listing asked for twice, over HTTPS as over plain HTTP. A client cannot tell where TLS ends.

**Left.** [Damage that is the same in both reads](s3-lasting-damage-commits.md).

**Test.** The case `s3-damage-behind-tls-commits`.

**Cost.** Twice the download over HTTPS, and its fees, for objects that were uploaded in parts or that several nodes share. That was not timed.
