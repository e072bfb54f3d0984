# Requests took a node past its memory before they had a turn

**Found by** a tester (a model), at `--memory 64M`: over 110 MiB with 32 short filters in each query, up to 78 MiB with a long URL of `&`, and up to 70 MiB with health checks that had 4,090 parameters and no token.

**Cause.** There is a connection for each MiB, and each built its parameter map, its SURT and its compiled filters at once, and kept them while it waited.

**Fix.** One rule, stated in `gateway.h`: without a turn, a request holds only a few copies of its text. `Target` reads parameters from that text when asked. A CDX query, and an upload's lists of removals, are built within the turn. An error's message, which may quote the request, is cut at 8 KiB.

**Test.** The cases `compiled-filters-take-memory`, `long-url-takes-memory` and `health-checks-take-memory`.

**Cost.** A wrong CDX query waits for a look-up's turn before it is refused, and one that becomes a transfer is parsed twice.
