# A post by HTTP/1.0 that closed its sending side got no answer

Found by a tester, a model.

**How it showed.** After a wait of 2 s the connection was dropped, although the lines were added. It came with a fix since 0.8.0.

**Cause.** Posts had begun to watch for clients that hang up. HTTP/1.0 has no interim answer by which to tell those from one that has only stopped sending.

**Fix.** Over HTTP/1.0, such a client still counts as there if its request is a change. The first attempt probed it with the response's first nine bytes. The case failed on that, since it reads the status line in one call, as simple scripts do.

**Test.** The case `half-closed-post-gets-no-answer`.

**Cost.** The post of an HTTP/1.0 client that has gone waits its minute, and may be committed, as in 0.8.0.
