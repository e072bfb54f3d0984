"""A client reads two CDX pages, and a capture is appended in between. It must get none twice. In the control
nothing is appended."""

from cases.rig.local import LocalCluster


def captures(pages):
    return b"".join(b"org,a)/%05d 2020 u text/html 200 D 9\n" % page for page in pages)


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=captures(range(1, 4000)))
    lines = []
    for page in range(2):
        if page == 1 and not control:
            c.must("append", "t", stdin=captures([0]))
        status, body, _ = c.ask(0, f"/v1/tables/t/cdx?url=a.org/*&pageSize=1&page={page}")
        assert status == 200, body
        lines += body.splitlines()
    return len(lines) != len(set(lines)), f"the pages have {len(lines)} lines, {len(set(lines))} distinct"
