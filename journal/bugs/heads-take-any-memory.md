# Requests with no token took any amount of memory

**Found by** independent testing of 0.6.0, by a model. One connection took a node of 64 MiB to 349 MiB, and 60 heads within the limit took it to 138.

**Cause.** Beast's `header_limit` counts only bytes that it has not yet parsed. Each field, query parameter and list item then costs a hundred bytes, however short it is.

**Fix.** The parser takes its fields, trailers included, from a capped allocator (`src/base/capped_memory.h`), and so do the etcd and S3 clients. The head's length is counted, and so are the steps of a path, the parameters and a field's items before they are split.
Checking after each `async_read_some` would not do: that call does not return between fields.

**Test.** `tests/cases/http/headers_without_end.py`, `tests/cases/http/small_requests_take_memory.py`, and `tests/test_http_limits.py`. The caps in the two clients have no test of their own.

**Cost.** Heads with over 500 fields or so, or over 4,096 parameters, are refused.
