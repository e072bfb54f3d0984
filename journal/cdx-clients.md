# The CDX server and its real clients

Release 0.4.0's CDX server was written from the documentation of pywb and wayback-cdx-server, and never run with a client. This time their sources were read, and three
clients were run against four nodes over TLS: pywb at 2c706d1e, cdx_toolkit at b5a32c7 and `wayback` at db10610. pywb's proxy, Redis and AMF modules were stubbed.
wayback-cdx-server was read, not run.

| Trial | Result |
|---|---|
| pywb replays 4 GET and 11 POST captures, with odd bodies (`%zz`, `#`, `&limit=7`, JSON) | 15 right. With 0.4.0's setting, 5 right, and the token shows in pywb's listing |
| The same with one node killed: one address, `index_group`, HAProxy | 0, 15 and 15 right. `index_group` lists each capture twice while both nodes are up |
| cdx_toolkit iterates 40,000 lines; with a filter that empties the middle page | All, in order; both matches |
| `wayback` searches the same, 1,000 at a time | All, in order, with the right lengths |

## POST requests

pywb escapes `{url}` in its template, but not `{alt_url}`, which holds the request's body. It then appends `limit` and `matchType`. In fuzzy matches and when it looks for a revisit's original, `{alt_url}` is empty.

| Option | Verdict |
|---|---|
| `url={alt_url}`, taking unknown parameters as part of the URL | A body with `limit=7` is misread, and fuzzy matching gets no URL |
| `alt_url` last, less what pywb appends | pywb appends `limit` only sometimes, so the end is ambiguous |
| `alt_url` first, up to the last `&url=` | A `#` in the body cuts off `url` |
| `alt_url` between `url` and `closest` | Chosen. A `#` cuts off only `closest`, which pywb applies again itself, and it ends the indexed key too |

## Pages

Pages of matching lines are never empty, but page N must then scan all before it. So pages are spans of ordinals, found with two look-ups. A filter can then empty one, and cdx_toolkit takes an
empty answer for the end, silently. It goes on after a 404, so that is what such a page gets. For the same reason a missing table gets a 400 from page 1 on, or the client would ask for ever.

## Resume keys

wayback's key is the last line's SURT and its timestamp plus one, which skips other captures of that second. Ours names the next line of the answer: its SURT and timestamp, and how many such lines
precede it. Since that line is kept by any collapse, a resumed answer continues exactly.

The `wayback` client sends `resolveRevisits=true` by default, and takes the seventh column for the length. A stored line has the redirect there. So a query that asks for a resume key gets wayback's columns.

## `collapseTime`

wayback-cdx-server does not keep one line of a group. It streams: it gives the first, and then each with a lower status. We do the same, but within each URL. It also collapses different URLs of one hour.
