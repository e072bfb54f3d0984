"""Asks as wayback's clients do, who take the seven columns by position. One capture has a space in its URL,
and one in its type, which the manual calls harmless. In the control they have none.

Each line must have seven columns, or the query be refused.
"""

from cases.cdx._outback import DIGEST, cdx_line, must_post
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    space = "" if control else " "
    must_post(cluster, cdx_line(f"http://example.org/my{space}page"))
    must_post(cluster, cdx_line("http://example.org/other", mime=f"text/html;{space}charset=utf-8"))
    status, body, _ = cluster.ask(0, "/v1/tables/t/cdx?url=example.org/*&showResumeKey=true")
    if status == 400:
        return False, f"refused: {body!r}"
    tails = [line.split(" ")[4:] for line in body.decode().splitlines()]
    return tails != [["200", DIGEST, "1043"]] * 2, f"status {status}; from the fifth column on: {tails}"
