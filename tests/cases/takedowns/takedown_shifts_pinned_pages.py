"""Pages through a site in `t@1`. After the first page, the site's home page is taken down.

Every capture that is not taken down must come once. The control takes down another page of the same size.
"""

from cases.cdx._outback import cdx_line
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    lines = [
        cdx_line(f"http://example.org/{path}", f"{year}0101000000", key=f"org,example)/{path}")
        for path in ["", *"abcdefgh"]
        for year in range(2000, 3000)
    ]
    cluster.must("submit", "t", "--mirror", "before-commit", stdin="".join(lines).encode())
    path = "b" if control else ""
    seen = []
    for page in range(10):
        status, body, _ = cluster.ask(0, f"/v1/tables/t@1/cdx?url=example.org/*&pageSize=1&page={page}")
        if status != 200:
            break
        seen += body.decode().splitlines(keepends=True)
        if page == 0:
            cluster.must("takedown", "add", "t", "--url", f"example.org/{path}")
    missed = {line for line in lines if not line.startswith(f"org,example)/{path} ")} - set(seen)
    urls = sorted({line.split()[2] for line in missed})
    return status == 400 and bool(missed), f"{page} pages, then {status}; {len(missed)} missed, of {urls}"
