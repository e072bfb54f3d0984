# Half closed post gets no answer

Found by a tester, a model. **It is open.**

**How it showed.** An HTTP/1.0 client that closes its sending side after a post, as `nc -N` does, gets no answer if the post waits for over 2 s, although its lines are added. It came with a fix since 0.8.0.

**Cause, by the tester's reading.** src/http/append_routes.cpp:22 now uses `watch_client`, and `HttpConnection::has_client_left` takes any half-close under HTTP/1.0 for a hang-up.

**Fix.** None yet.

**Test.** The case `half-closed-post-gets-no-answer`, which is expected to fail.
