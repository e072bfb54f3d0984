"""A filter on the whole line has a colon, in a group such as `(?:png|jpg)`. It names no field, so it must
apply to the line, or get a 400. In the control, the group is `(png|jpg)`."""

from urllib.parse import quote

from cases.rig.local import LocalCluster

LINES = [
    f'org,example)/a.{kind} 20200101000000 {{"url": "https://example.org/a.{kind}"}}\n'.encode()
    for kind in ("html", "png")
]


def show(control):
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=b"".join(LINES))
    expression = ".*(png|jpg).*" if control else ".*(?:png|jpg).*"
    wrong = {}
    for text, wanted in ((expression, LINES[1]), ("!" + expression, LINES[0])):
        status, body, _ = c.ask(0, f"/v1/tables/t/cdx?url=example.org/*&filter={quote(text)}")
        if status != 400 and body != wanted:
            wrong[text] = f"status {status}, {len(body.splitlines())} lines and not 1"
    return bool(wrong), str(wrong)
