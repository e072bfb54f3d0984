# Other servers and clients

Eight scripts showed faults of 0.9.0 with Garage, `rclone serve s3`, Node's `fetch`, nginx and waybackpy. All had one cause: the code had been held against MinIO and Python's clients, and not against what the protocols allow.
Sixteen new tests failed on 0.9.0 and pass now (`test_s3_servers.py`, `test_s3_variants.py`, `test_cdx_lines.py` and the case `waiting-post-gets-unasked-continue`).

## Empty objects on Garage

An export writes `_SUCCESS`, and any empty part, as a multipart upload. That is a fence: whoever clears the drafts aborts the upload, so a node that was paused cannot publish later. Garage refuses an empty part.

| Way | Why not |
|---|---|
| A plain PUT, after a look whether the upload is still open | A node that pauses between the two can put `_SUCCESS` into a later export |
| A marker with a byte in it | Someone's `cat *` would give a key more |
| **Copy an empty note to the final name** | Chosen. Deleting the note prevents the copy, as aborting does an upload |

The copy is used only where the empty part is refused, since the cases that pause a publisher have proved the upload's order of steps.

## Answers

- A result is known by its root's name or by one of its fields. To take any root, as boto3 does, would read a proxy's XML page as an empty listing, and commit a short table.
- A listed object that lacks its size, ETag or time costs one HEAD. One with no ETag at all is still refused, since a change in mid-job could not be noticed.
- A 403 is waited out while the credentials file is under 30 s old. To wait out every 403 would make a wrong bucket name take 30 s to fail.
- A second read that is refused with `x-id` is made without it, and with `Cache-Control: no-cache`. That is decided for each request, so one damaged request cannot switch the guard off.
- An empty page counts as 100 wasted objects, so 20 of them end the listing of all levels at once.

## Probing a client

`/outback` requests have no ids, so a node checks that a delayed one's client is still there. Only data draws a reset from a socket that has been closed. TCP's keep-alive does not, so it was not tried.
HTTP/1.1 clients got a `100 Continue`, which RFC 9110 tells clients to expect, and which Node and nginx do not. Now all get a byte of `HTTP/1.1 `, as HTTP/1.0 clients did.

There are nine such bytes. A request that needs a tenth probe gets a 503, where 0.9.0 went on probing over HTTP/1.1, and stopped checking over HTTP/1.0. So a post that finds no room at the leader is refused sooner than its minute.
