"""One key is taken down or removed from a table whose splitters are large: its keys come in groups that
share 4,000 bytes. Later nights must commit. The control has no removal. `unique`: a plain merge into a
table from which -u dropped half of the input."""

import random

from sorted_keys import distinguishing_prefix_sum

from cases.rig.basics import ROOT
from cases.rig.inputs import write_keys
from cases.rig.local import LocalCluster


def show(control, unique=False):
    cluster = LocalCluster(4, memory="1G", inputs=[ROOT], timeout=240)
    dice = random.Random(1)
    stems = [dice.randbytes(2000).hex().encode() for _ in range(60)]

    def keys(count):
        return [dice.choice(stems) + dice.randbytes(1000).hex().encode() for _ in range(count)]

    old, new = keys(24_000), keys(10)
    write_keys(ROOT + "/in/old", old)
    write_keys(ROOT + "/one", old[:1])
    nightly = ("submit", "t", "--shared", ROOT + "/in/*", "--patience", "20s")
    if unique and not control:
        write_keys(ROOT + "/in/again", old)
    cluster.must("job", "wait", cluster.commit(*nightly, *(["-u"] if unique else []))["job"], "--mirrored")

    faults = []

    def night(name, wanted, *command):
        code, report, said = cluster.job(*command)
        wanted = sorted(wanted)
        if code != 0:
            faults.append(f"{name} failed (crashed: {report.get('crashed')}; {report.get('error', said)})")
        elif cluster.keys("t") != wanted or report["distinguishing_prefix_sum"] != distinguishing_prefix_sum(
            wanted
        ):
            faults.append(f"{name} gave other keys or another D")
        elif report["crash_free"] and report["bytes"]["sort"] > report["sort_bound"]:
            faults.append(f"{name} passed the bound")
        return code == 0

    if unique:
        write_keys(ROOT + "/new", new)
        night("a plain merge", old + new, "merge", "t", ROOT + "/new", "--patience", "20s")
        return bool(faults), "; ".join(faults) or "the merge committed"

    left = old if control else old[1:]
    removal = () if control else ("--remove", ROOT + "/one")
    if night("merge --remove", left, "merge", "t", "/dev/null", *removal, "--patience", "20s"):
        cluster.must("rollback", "t")
    if not control:
        cluster.must("takedown", "add", "t", "--keys", ROOT + "/one")
    write_keys(ROOT + "/in/new", new)
    night("the night after the takedown", left + new, *nightly)
    night("its retry", left + new, *nightly)
    seen = list(faults)
    if not night("--from-scratch", left + new, *nightly, "--from-scratch") or faults != seen:
        raise RuntimeError(faults[-1])
    return bool(faults), "; ".join(faults + ["--from-scratch committed"])
