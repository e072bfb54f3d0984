# A late post by HTTP/1.0, or from a client that was cut off, undid a delete

Left by [the fix for late posts](late-post-undoes-delete.md), as its author, a model, noted.

**How it showed.** As there, but the client spoke HTTP/1.0, or its hang-up was lost.

**Cause.** HTTP/1.0 has no interim answer by which to draw a reset, so a client that had closed counted as one that had only stopped sending. And a silent client counted as one that waits.

**Fix.** Once a request has its ticket or place, the node probes a client that has closed its side, or whose last byte came over a second ago. The request goes on only if the probe is acknowledged within 3 s, with no reset. By HTTP/1.0 the probe is the next byte of `HTTP/1.1 `, with which every response starts.

To probe every request would cost each post a delayed acknowledgement. Urgent data would leave the response in one piece, but some firewalls turn it into a byte of the stream.

**Still open.** If a proxy keeps its connection when its client gives up, the probe is acknowledged and the post goes on. That was first taken for proof that no fix is possible, and another model showed that it is none: the post reached the paused node's kernel before the delete was sent, and the kernel tells its age. To answer 503 to a request that has lain unread, or to order it before that delete, would be right whether or not its client waits. Neither has been tried.

**No fix is possible without ids** only if the proxy or the network delays the request itself, and hides the hang-up. The node then gets the same bytes at the same time as from a new post, which must be stored.

**Test.** The cases `late-plain-post-undoes-delete` and `cut-off-post-undoes-delete`. Two are expected to fail: `proxied-post-undoes-delete`, as a broken promise, and `held-back-post-undoes-delete`, which has no fix.

**Cost.** A slow `/outback` change may get a `100 Continue`, or by HTTP/1.0 its first bytes early, and takes a round trip more. One whose client is out of reach for 3 s just then is dropped, and a delete holds its table's queue for that time. Not timed.
