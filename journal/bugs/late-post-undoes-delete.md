# A late post undid a delete, and a late delete a post

Suspected by a tester, a model, and shown by another model.

**How it showed.** A client sent an `/outback` post to a paused node, gave up, sent it to another node, and later deleted the capture. When the first node went on, the capture came back.
The same happened with a post that waited in a paused leader's memory. And a `/delete` that was sent twice removed a capture that had been posted anew, and confirmed, in between.

**Cause.** OutbackCDX's protocol has no request ids, so a retry is a new request, and nothing stopped the first one.

**Fix.** Two checks, which together cover a pause at any point.

- A request looks whether its client has hung up: a delete once it has its place in the queue, and a post once it has its ticket. Whatever the client sends after giving up is behind that place or ticket.
- A post counts as committed once any post of the same lines to the same table has committed since its ticket. It was under way then, and would have changed nothing right after that one.

To refuse every post whose ticket is older than a removal would be simpler, but steady deletes would starve the posts that wait for a group.

That left [clients that are cut off or speak HTTP/1.0](late-plain-post-undoes-delete.md), and [retries with other lines](regrouped-retry-lets-post-undo-delete.md). `/v1/tables/NAME/append` with a request id has no such gap.

**Test.** The cases `late-post-undoes-delete`, `paused-leaders-post-undoes-delete` and `late-delete-undoes-post`, and `append_log_test.cpp`.

**Cost.** A new flag in a post. The leader reads the records of the appends since a post's ticket. A client that closes its sending side gets a `100 Continue` and waits half a second more. One that closes its connection right after sending no longer gets its change.
