"""Each of 10,000 URLs has up to four captures, and then a revisit of the first, under 600 bytes later.
With resolveRevisits, a revisit takes its status from up to about 1 MiB back, so a filter for status 200
must keep all lines. In the control there are 1,000 URLs."""

import random

from cases.rig.local import LocalCluster


def show(control):
    dice = random.Random(1)
    lines = []
    for n in range(1000 if control else 10_000):
        kinds = [f"text/html 200 {digest}" for digest in "ABCD"[: dice.randint(1, 4)]]
        for year, kind in enumerate([*kinds, "warc/revisit - A"], 2020):
            lines.append(f"org,example)/{n} {year}0101000000 http://example.org/{n} {kind}{n:031} 0 a\n")
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin="".join(lines).encode())
    query = "url=example.org/*&resolveRevisits=true&filter=status:200&fl=urlkey,timestamp"
    status, body, _ = c.ask(0, f"/v1/tables/t/cdx?{query}")
    assert status == 200, body
    lacking = {" ".join(line.split()[:2]) for line in lines} - set(body.decode().splitlines())
    return bool(lacking), f"{len(lacking)} revisits are left out: {sorted(lacking)[:3]}"
