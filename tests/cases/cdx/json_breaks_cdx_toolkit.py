"""Reads output=json as cdx_toolkit does: in the answer's charset, else Latin-1 for text/*, cut by
str.splitlines."""

import json

from cases.rig.local import LocalCluster


def show(control):
    # The index is pure ASCII, as pywb's indexer writes it: other letters are \u escapes.
    paths = ["cafe", "chekhov"] if control else ["caf\u00e9", "\u0427\u0435\u0445\u043e\u0432"]
    urls = ["http://example.org/" + path for path in paths]
    lines = "".join(
        f"org,example)/{n} 20200101000000 {json.dumps({'url': url})}\n" for n, url in enumerate(urls)
    )
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=lines.encode("ascii"))
    status, body, headers = cluster.ask(0, "/v1/tables/t/cdx?url=example.org/*&output=json&page=0")
    assert status == 200, body
    usual = "latin-1" if "text" in headers.get_content_type() else "utf-8"
    got = []
    for line in body.decode(headers.get_content_charset(usual)).splitlines():
        try:
            got.append(json.loads(line)["url"])
        except ValueError:
            got.append("JSONDecodeError")
    return (
        got != urls,
        f"with Content-Type {headers['Content-Type']}, the client gets {ascii(got)} for {ascii(urls)}",
    )
