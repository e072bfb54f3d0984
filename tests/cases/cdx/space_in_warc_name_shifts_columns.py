"""A CDX line of the usual 11 columns names a WARC file with a space. Its fields must be right, or the query
refused. In the control, the name has a dash."""

from cases.rig.local import LocalCluster


def show(control):
    name = "crawl-2020.warc.gz" if control else "crawl 2020.warc.gz"
    line = f"org,example)/ 20200101000000 http://example.org/ text/html 200 AAAA - - 1043 333 {name}\n"
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=line.encode())
    status, body, _ = c.ask(0, "/v1/tables/t/cdx?url=example.org&fl=length,offset,filename")
    return status != 400 and body != f"1043 333 {name}\n".encode(), f"length, offset and filename: {body!r}"
