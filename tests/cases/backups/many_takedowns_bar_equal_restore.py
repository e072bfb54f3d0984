"""A table has 1,600 takedowns with long reasons, and its cluster works well. That cluster is lost. A new one
with as much `--memory` must restore the table, and stay within it. In the control there are 500."""

import json
import shutil

from cases.backups._vault import VAULT, cluster_with_vault

KEYS = b"".join(b"org,example)/%d\n" % number for number in range(5000))


def show(control, fewer=False):
    c = cluster_with_vault(memory="64M")
    c.must("submit", "t", stdin=KEYS)
    for number in range(500 if control else 1300 if fewer else 1600):
        body = json.dumps({"keys": [f"org,example)/{number}"], "reason": "\U00020b9f" * 1000})
        headers = {"Content-Type": "application/json"}
        assert c.request(0, "POST", "/v1/tables/t/takedowns", body, headers)[0] == 201
    c.must("submit", "t", stdin=KEYS)
    c.must("backup", "t", VAULT + "/t")
    before = c.peaks()
    c.down()
    shutil.rmtree(c.folder)

    c = cluster_with_vault(memory="64M")
    status, _, said = c.attempt("restore", "t", VAULT + "/t", timeout=400)
    peaks = c.peaks()
    saw = f"restore exits {status}: {said[-330:]}; the peaks are {peaks} MiB, and were {before}"
    return status != 0 or max(peaks.values()) > 64, saw
