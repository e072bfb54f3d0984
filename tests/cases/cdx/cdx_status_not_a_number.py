"""CDX lines of 11 columns have the status -1, which OutbackCDX writes for none, and a stray word from a
broken response. They must be read by position. In the control, those are a dash and 500."""

from cases.rig.local import LocalCluster

HASH = "K" * 32
ANSWERS = {
    "url=example.org/a&fl=timestamp,digest&filter=!mimetype:warc/revisit&limit=-1": f"20200101000000 {HASH}",
    "url=example.org/*&fl=offset,filename": "10 one.warc.gz\n20 two.warc.gz\n30 one.warc.gz",
    "url=example.org/*&filter=status:200&fl=offset": "10",
}


def show(control):
    none, stray = ("-", "500") if control else ("-1", "=")
    lines = f"""\
org,example)/a 20200101000000 https://example.org/a text/html 200 {HASH} - - 900 10 one.warc.gz
org,example)/a 20210101000000 https://example.org/a warc/revisit {none} {HASH} - - 600 20 two.warc.gz
org,example)/b 20200101000000 https://example.org/b text/html {stray} {HASH} - - 700 30 one.warc.gz
"""
    c = LocalCluster(3)
    c.must("submit", "t", stdin=lines.encode())
    got = {query: c.ask(0, f"/v1/tables/t/cdx?{query}")[:2] for query in ANSWERS}
    wrong = {query: got[query] for query in ANSWERS if got[query] != (200, f"{ANSWERS[query]}\n".encode())}
    return bool(wrong), str(wrong)
