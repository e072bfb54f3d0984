"""A CDX line's redirect has spaces. Its offset and file name must be right, or the query refused. In the
control, the spaces are escaped."""

from cases.rig.local import LocalCluster

TARGETS = [
    "mailto: desk@example.org",
    "C:/Site Tools Folder/dot.gif",
    "ErrorDocument 404 http://example.org/gone",
]


def show(control):
    lines = [
        f"org,example)/{n} 20200101000000 http://example.org/{n} text/html 302 {'K' * 32} "
        f"{target.replace(' ', '%20') if control else target} - 414 5000 one.arc.gz\n"
        for n, target in enumerate(TARGETS)
    ]
    c = LocalCluster(3)
    c.must("submit", "t", stdin="".join(lines).encode())
    wrong = {}
    for n, target in enumerate(TARGETS):
        status, body, _ = c.ask(0, f"/v1/tables/t/cdx?url=example.org/{n}&fl=offset,filename")
        if body != b"5000 one.arc.gz\n" and (control or status != 400):
            wrong[target] = status, body
    return bool(wrong), str(wrong)
