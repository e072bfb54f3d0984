"""One follower of six is killed for good as a 20 MB job on shared input begins its exchange, with
--patience 45s. Up to four jobs are tried. In the control, the keys are URLs, not random bytes.
`power_loss`: its link goes down first."""

from sorted_keys import as_lines

from cases.rig.basics import shell, until
from cases.rig.inputs import random_keys, url_keys
from cases.rig.machines import MachineCluster


def show(control, power_loss=False):
    c = MachineCluster(6)
    if control:
        keys = url_keys("20M", 1)
        path, wanted = c.write("keys", keys), as_lines(sorted(keys))
    else:
        path, wanted = random_keys("20M")
    c.slow_links("20mbit")
    times = []
    for turn in range(4):
        c.ready()
        victim = 5 if c.leader_number() != 5 else 4
        job = c.detach("submit", f"t{turn}", "--shared", path, "--patience", "45s", "--mirror", "never")
        until(
            lambda: c.json("job", "status", job, "--json")["phase"] not in ("queued", "sorting", "planning")
        )
        if power_loss:
            shell(f"ip link set port{victim} nomaster")
        c.kill(victim)
        status, took = c.follow(job, 120)
        if status.get("state") == "committed":
            c.require_table(f"t{turn}", wanted)
        if took > 40 or status.get("state") != "committed":
            return (
                True,
                f"job {turn + 1} {status.get('state')} {took:.0f} s after the kill, with --patience 45s",
            )
        times.append(round(took))
        shell(f"ip link set port{victim} master hub")
        c.start(victim)
    return False, f"committed {times} s after the kill"
