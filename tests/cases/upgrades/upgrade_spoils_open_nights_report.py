"""Release 0.6.0 has begun an appended night with a `--remove` list when all nodes are stopped for the
upgrade. The new release finishes it. In the control the new release had begun it too.

A job outlives a restart of the cluster, and its report is exact: `input_keys` counts all input lines, and
`unmatched` the listed keys that matched nothing."""

import time

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need, need_luck, say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines, write
from cases.runner import OLD_RELEASE

LAST_RELEASE = OLD_RELEASE.with_name("0.6.0")


def show(control):
    need(LAST_RELEASE.exists(), "the program of 0.6.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(4, program=BINARY if control else LAST_RELEASE)
    old, new = url_lines("old", 7000), url_lines("new", 1_500_000)
    listed = set(old[::7])
    options = "--remove", write(ROOT + "/list", listed), "--mirror", "before-commit"
    c.must("submit", "index", write(ROOT + "/in/a", old), *options)
    job = c.detach("submit", "index", ROOT + "/in/a", write(ROOT + "/in/b", new), *options)
    c.kill(*range(4))

    upgraded = time.time()
    c.program = BINARY
    c.start(*range(4))
    c.ready()
    c.must("job", "wait", job)
    c.require_table("index", sorted_lines(line for line in old + new if line not in listed))
    report = c.report(job)
    need_luck(report["submitted_unix_ms"] / 1000 + report["seconds"] > upgraded, "it had ended too soon")
    say({field: report[field] for field in ("files_reused", "files_unused", "listed")})
    got = report["input_keys"], report["dropped"]["removed"], report["listed"]["unmatched"]
    want = len(old + new), len(listed), 0
    return got != want, f"input_keys, removed and unmatched are {got}, and should be {want}"
