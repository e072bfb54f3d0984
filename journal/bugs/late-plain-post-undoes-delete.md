# A late post by HTTP/1.0, or from a client that was cut off, undid a delete

Left by [the fix for late posts](late-post-undoes-delete.md), as its author, a model, noted.

**How it showed.** As there, but the client spoke HTTP/1.0, or its hang-up was lost.

**Cause.** HTTP/1.0 has no interim answer by which to draw a reset, so a client that had closed counted as one that had only stopped sending. And a silent client counted as one that waits.

**Fix.** Once a request has its ticket or place, the node probes a client that has closed its side, or whose last byte came over a second ago. The request goes on only if the probe is acknowledged within 3 s, with no reset. By HTTP/1.0 the probe is the next byte of `HTTP/1.1 `, with which every response starts.

To probe every request would cost each post a delayed acknowledgement. Urgent data would leave the response in one piece, but some firewalls turn it into a byte of the stream.

**Still open.** If a proxy keeps its connection when its client gives up, the node gets just the bytes that it would from a client that waits, so no fix is possible without ids. The same holds if the network delays the request itself and then loses the hang-up.

**Test.** The cases `late-plain-post-undoes-delete` and `cut-off-post-undoes-delete`. The case `proxied-post-undoes-delete` is expected to fail.

**Cost.** A slow `/outback` change may get a `100 Continue`, or by HTTP/1.0 its first bytes early, and takes a round trip more. One whose client is out of reach for 3 s just then is dropped, and a delete holds its table's queue for that time. Not timed.
