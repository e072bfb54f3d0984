# An object that the server unpacks commits short

Found by independent testing of 0.6.0, by a model.

**How it showed.** A server unpacked an object with `Content-Encoding: gzip`. The job took the first bytes of the text, or said that the object had changed.

**Cause.** An answer with status 200 was not compared with the object's size.

**Fix.** It is now. If the size differs or the ETag is weak, the request is made again with `Accept-Encoding: gzip`, unsigned. Sending that always was rejected, since proxies would then pack error messages and plain objects.

**Tests.** The case `s3-server-that-unpacks`, on a mock.

**Cost.** One more request for such an object.
