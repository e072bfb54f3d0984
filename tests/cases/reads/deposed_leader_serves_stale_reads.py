"""A leader whose machine is cut off, and whose disk stalls, keeps its lease and serves old versions and
taken-down keys."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig.etcd import lead_beside_etcds_leader, share_disks_with_etcd
from cases.rig.machines import MachineCluster
from cases.rig.processes import signal_all


def show(control, pause=False):
    """With `pause`, no disk fails: the machine stands still for the first 3 s of the cut."""
    c = MachineCluster(4, own_disks=True)
    with ThreadPoolExecutor(40) as pool:
        share_disks_with_etcd(c)
        old = lead_beside_etcds_leader(c)
        other = (old + 1) % c.size
        for keys in (b"good night\n", b"bad night\n"):
            c.must("submit", "index", "--mirror", "before-commit", stdin=keys)
        c.must("submit", "archive", "--mirror", "before-commit", stdin=b"public\nsecret\n")
        time.sleep(2)

        if not pause:
            if not control:
                c.freeze(old)
            c.must(
                "submit", "any", "--shared", c.write("any", [b"key"]), "--detach"
            )  # any write to the catalogue
            time.sleep(3)
        paused = c.pids(old) if pause and not control else []
        others = set(range(c.size)) - {old}
        c.rule(old, "ip saddr {{ {} }} drop".format(",".join(map(c.host, others))))
        began = time.time()
        signal_all(paused, signal.SIGSTOP)
        threading.Timer(3, signal_all, (paused, signal.SIGCONT)).start()
        for i in others:
            c.rule(i, f"ip saddr {c.host(old)} drop")

        # These wait for the new leader.
        statuses = [
            c.request(other, "POST", "/v1/tables/archive/takedowns", json.dumps({"prefixes": ["secret"]}))[0],
            c.request(other, "POST", "/v1/tables/index/rollback")[0],
        ]
        if statuses != [201, 200]:
            raise RuntimeError(f"takedown and rollback gave {statuses}")
        print(
            f"{time.time() - began:.1f} s after n{old} was cut off, a takedown and a rollback are confirmed"
        )

        def read(table):
            at = time.time() - began
            status, keys, _ = c.attempt("cat", table, timeout=40)
            return (
                table,
                at,
                status == 0 and keys != {"index": b"good night\n", "archive": b"public\n"}[table],
                keys,
            )

        reads = []
        while time.time() - began < 13:
            reads += [pool.submit(read, table) for table in ("index", "archive")]
            time.sleep(0.15)
        wrong = [one.result() for one in reads if one.result()[2]]
        for table, at, _, keys in wrong:
            print(f"cat {table}, begun at {at:.1f} s, exited 0 with {keys!r}")
        return (
            bool(wrong),
            f"{len(wrong)} of {len(reads)} reads, begun after the "
            f"confirmations, gave an undone version or a taken-down key",
        )
