"""A filter is valid in Java, but PCRE2 cannot compile it, for its size or for a flag. It must give the right
lines or a 400. In the control, PCRE2 can."""

from urllib.parse import quote

from cases.rig.local import LocalCluster

LINE = "org,example)/{0} 20200101000000 http://example.org/{0} text/html 200 {1} - - 900 {2} one.warc.gz\n"


def show(control):
    c = LocalCluster(3)
    lines = LINE.format("a/b/c", "K" * 32, 10) + LINE.format("d", "K" * 32, 20)
    c.must("submit", "t", stdin=lines.encode())
    filters = ["url:http://[^/]+(/[^/]+){3,1000}", "url:http://[^/]+(/[^/]+){3,2000}", "urlkey:(?iu).*/B/C"]
    wrong = {}
    for text in ["url:http://[^/]+(/[^/]+){3,9}", "urlkey:(?i).*/B/C"] if control else filters:
        status, body, _ = c.ask(0, f"/v1/tables/t/cdx?url=example.org/*&fl=offset&filter={quote(text)}")
        if body != b"10\n" and (control or status != 400):
            wrong[text] = status, body
    return bool(wrong), str(wrong)
