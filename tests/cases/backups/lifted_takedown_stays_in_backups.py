"""A table has an embargo on each of 2,600 pages, and is backed up. All are lifted, and the table is backed up
again. A restore of that backup must show every page. In the control there are 100 pages."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from cases.backups._vault import VAULT, cluster_with_vault, in_force


def show(control):
    c, place = cluster_with_vault(memory="64M"), VAULT + "/t"
    pages = [f"org,example)/{number:04}" for number in range(100 if control else 2600)]
    c.must("submit", "t", stdin="\n".join(pages).encode())

    def add(page):
        return c.request(0, "POST", "/v1/tables/t/takedowns", json.dumps({"prefixes": [page]}))[0]

    def lift(number):
        return c.request(0, "POST", f"/v1/tables/t/takedowns/{number + 1}/lift")[0]

    with ThreadPoolExecutor(2) as pool:
        assert set(pool.map(add, pages)) == {201}
        c.must("backup", "t", place)
        assert max(pool.map(lift, range(len(pages)))) < 300
    time.sleep(3)
    assert len(c.keys("t")) == len(pages) and not in_force(c, "t")
    c.must("backup", "t", place, "--from-scratch", "--keep", 1, show=True)

    c.must("restore", "r", place)
    seen = len(c.keys("r"))
    return seen != len(pages), f"{seen} of {len(pages)} keys show; {len(in_force(c, 'r'))} takedowns in force"
