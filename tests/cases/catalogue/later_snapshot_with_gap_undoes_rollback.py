"""All four machines have a snapshot of Monday. On Tuesday etcd begins anew, as after any restore, and n0 gets
another snapshot. All are rolled back to Monday, and the cluster commits a table and a takedown. Then the
power fails, etcd's folders are lost, and n0 comes back from its latest snapshot, which is Tuesday's. In the
control etcd did not begin anew on Tuesday. With `etcd_stays`, no folder of etcd's is lost in the end.

"After all machines went back to snapshots, one returns from a later snapshot: its records lose to those
written since", and if etcd's folders are lost, "the newest surviving state is used"."""

import glob

from cases.catalogue.later_machine_snapshot_undoes_rollback import NODES, SnapshotCluster
from cases.rig.basics import shell
from cases.rig.inputs import url_lines


def show(control, etcd_stays=False):
    c = SnapshotCluster()

    def lose_etcd():
        shell(f"rm -rf {c.data}/etcd-*/*")

    c.start_all()
    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    c.copy_disks("now", "monday")
    if not control:
        lose_etcd()
    c.start_all()
    c.put("mistake", url_lines("m", 10))
    c.copy_disks("now", "tuesday", [0])

    c.copy_disks("monday", "now")
    c.start_all()
    c.put("later", url_lines("new", 2000), "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,k0")
    before = c.look()

    c.kill(*NODES)
    c.copy_disks("tuesday", "now", [0])
    if not etcd_stays:
        lose_etcd()
    if not c.start_all(45, must=False):
        return True, f"with all machines up, ls says: {c.attempt('ls', timeout=8)[2][:300]}"
    after = c.look()
    kept = len(glob.glob(f"{c.data}/n*/later-records"))
    return before != after, (
        f"tables and keys of index: {before} before, and {after} after; {kept} nodes have later-records"
    )
