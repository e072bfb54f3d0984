"""The leader is killed near the end of a job with --mirror before-commit. per_node's input_files and
input_bytes should not be 0 for all nodes, the live ones included. Up to four moments are tried. In the
control, a follower is killed."""

from cases.rig.basics import ROOT, until
from cases.rig.inputs import url_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    keys = url_keys("20M", 1)
    for i in range(8):
        c.write(f"f{i}", keys[i::8])
    c.slow_links("3mbit")
    for turn, share in enumerate((0.9, 0.95, 0.85, 0.9)):
        c.ready()
        victim = (c.leader_number() + control) % 4
        job = c.detach("submit", f"t{turn}", "--shared", ROOT + "/in/*", "--mirror", "before-commit")

        def is_due():
            now = c.json("job", "status", job, "--json")
            return (
                now["state"] in ("committed", "failed")
                or now["phase"] == "committing"
                or now["phase"] == "exchanging"
                and now["done"] >= share * now["total"]
            )

        until(is_due)
        c.kill(victim)
        c.must("job", "wait", job)
        done = c.report(job)
        c.start(victim)
        files, size = ([node[field] for node in done["per_node"]] for field in ("input_files", "input_bytes"))
        line = (
            f"8 files of {done['input_bytes']} bytes; per_node has files {files} "
            f"and bytes {size}; {done['ranges_kept']} of {done['ranges']} ranges kept"
        )
        print(line, flush=True)
        if not any(files) or not any(size):
            return True, line
    return False, "per_node had its input in four jobs"
