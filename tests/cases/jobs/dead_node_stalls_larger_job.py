"""As `dead-node-costs-all-patience`, with 60 MB on four machines. The follower dies as the exchange begins,
and in later jobs once a tenth and a half of it are done. In the control, it lives."""

from cases.rig.basics import until
from cases.rig.inputs import random_keys
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(4)
    path, wanted = random_keys("60M")
    c.slow_links("60mbit")
    times = []
    for turn, share in enumerate((0, 0.1, 0.5)):
        c.ready()
        victim = 3 if c.leader_number() != 3 else 2
        job = c.detach("submit", f"t{turn}", "--shared", path, "--patience", "45s", "--mirror", "never")

        def is_time(job=job, share=share):
            status = c.json("job", "status", job, "--json")
            is_due = status["phase"] == "exchanging" and status["done"] >= share * status["total"]
            return is_due or status["state"] == "committed"

        until(is_time)
        if not control:
            c.kill(victim)
        status, took = c.follow(job, 120)
        if took > 40 or status.get("state") != "committed":
            return True, f"{status.get('state')} {took:.0f} s after a kill at {share:.0%}"
        c.require_table(f"t{turn}", wanted)
        if (report := c.report(job))["bytes"]["sort"] > report["sort_bound"]:
            return True, f"{report['bytes']['sort']} bytes of a bound of {report['sort_bound']}"
        times.append(round(took))
        c.start(victim)
    return False, f"committed {times} s after the kill"
