# S3 bytes that are damaged behind the end of TLS become keys

Left by the fix in [bug-damaged-s3-bytes-become-keys.md](bug-damaged-s3-bytes-become-keys.md), as its author, a model, noted. **It is open.**

**How it showed.** Such a proxy flipped one bit of one range. The job exited 0 with a key that was not in the input.

**Likely cause.** S3 has no checksum of a range. Over HTTPS a node trusts TLS, and reads the range only once.

**Test.** The case `s3-damage-behind-tls-commits`, which is expected to fail.
